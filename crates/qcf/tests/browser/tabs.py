"""Checks that each button of `qcf ui` does what its page says, beside other tabs and commands.

Arguments: QCF_PROGRAM CHECK_NAME... QCF_NETWORK and QCF_PROFILE name the client's files.
"""

import contextlib
import json
import os
import shutil
import signal
import sqlite3
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from socketserver import ThreadingTCPServer
from typing import Any
from urllib.parse import urlsplit

from playwright.sync_api import Browser, Locator, Page, Route, expect, sync_playwright

QCF_PROGRAM, *CHECK_NAMES = sys.argv[1:]
ADDRESS = "ada@news.example"
SOURCE_OPTIONS = ["--profile", os.environ["QCF_PROFILE"] + "-source"]
# Only a failing test waits this long.
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", "120"))
# A page that reloaded itself every second would do so twice in this time.
PRESS_DURATION_MS = 2500


def run_qcf(*arguments: str) -> Any:
    command = [QCF_PROGRAM, *arguments, "--json"]
    return json.loads(subprocess.check_output(command, stdin=subprocess.DEVNULL))


def send_tip(note: str) -> str:
    return run_qcf("send", ADDRESS, "--note", note, *SOURCE_OPTIONS)["id"]


def list_inbox_notes() -> list[str]:
    messages = run_qcf("inbox")["messages"]
    return [message["note"] for message in messages if message["kind"] != "notice"]


def list_draft_notes(*options: str) -> list[str]:
    return sorted(draft["note"] for draft in run_qcf("outbox", *options)["drafts"])


@contextlib.contextmanager
def launch_ui(*options: str) -> Iterator[str]:
    command = [QCF_PROGRAM, "ui", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            yield process.stdout.readline().split()[-1]
        finally:
            process.terminate()


def is_profile_unlocked() -> bool:
    """Returns whether no transaction runs. A read also blocks every commit."""
    path = os.path.join(os.environ["QCF_PROFILE"], "profile.db")
    with contextlib.closing(sqlite3.connect(path, timeout=1)) as connection:
        try:
            connection.execute("BEGIN EXCLUSIVE")
        except sqlite3.OperationalError as error:
            if "locked" not in str(error):
                raise
            return False
    return True


@contextlib.contextmanager
def start_paused_send(note: str) -> Iterator[subprocess.Popen[bytes]]:
    """Keeps a draft in the state of being sent. The network must be down."""
    command = [QCF_PROGRAM, "send", ADDRESS, "--note", note]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL) as process:
        try:
            while not any(it["is_sending"] for it in run_qcf("outbox")["drafts"]):
                assert process.poll() is None, "the send has ended"
            while True:
                process.send_signal(signal.SIGSTOP)
                os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
                if is_profile_unlocked():
                    break
                process.send_signal(signal.SIGCONT)
                time.sleep(0.1)
            yield process
        finally:
            process.kill()


def open_tab(browser: Browser, url: str, has_script: bool = True) -> Page:
    page = browser.new_page(java_script_enabled=has_script)
    page.set_default_timeout(TIMEOUT_S * 1000)
    page.goto(url)
    return page


def find_control(page: Page, name: str) -> Locator:
    button = page.get_by_role("button", name=name, exact=True)
    return button.or_(page.get_by_role("link", name=name, exact=True)).first


def click(page: Page, name: str) -> None:
    with page.expect_navigation():
        find_control(page, name).click()


def open_message(page: Page, note: str) -> None:
    with page.expect_navigation():
        page.get_by_text(note, exact=True).click()


def list_shown_notes(page: Page) -> list[str]:
    return page.locator(".list .note").all_inner_texts()


def check_revoking_intruder_is_not_called_cut_off(browser: Browser) -> None:
    with launch_ui() as url:
        page = open_tab(browser, url + "register")
        click(page, "Check now")
        cards = page.locator("article.device").filter(has_text="Unknown")
        expect(cards).to_have_count(2)
        expect(cards.first).to_contain_text("reads every request to this address")
        expect(cards.last).to_contain_text("may have registered again")
        for path in ("register", ""):
            page.goto(url + path)
            alerts = page.locator(".banner.danger:visible")
            expect(alerts).to_have_count(2)
            expect(alerts.last).to_contain_text("That device reads every request")
        notice = page.locator(".list li").filter(has_text="Another device")
        expect(notice).to_contain_text("may have registered again")


def check_warning_leads_to_an_announced_revocation(browser: Browser) -> None:
    with launch_ui() as url:
        page = open_tab(browser, url + "register")
        click(page, "Renew the keys")
        page.get_by_role("link", name="revoke them").first.click()
        expect(page.locator("#revoke")).to_be_visible()
        click(page, "Cancel")
        page.get_by_role("link", name="revoke them").first.click()
        click(page, "Revoke all other devices")
        mails = Path(os.environ["QCF_NETWORK"]).with_name("mail") / ADDRESS / "new"
        earlier_mails = set(mails.iterdir())
        click(page, "My mail is secure: revoke them")
        deadline, texts = time.monotonic() + TIMEOUT_S, list[str]()
        while len(texts) < 4:
            assert time.monotonic() < deadline, "a server has mailed no code"
            time.sleep(0.1)
            new_texts = (it.read_text() for it in set(mails.iterdir()) - earlier_mails)
            texts = [text for text in new_texts if "REVOKE" in text]
        page.reload()
        page.locator("#text").fill("".join(texts))
        click(page, "Add codes")
        while not page.get_by_text("Every other device is revoked").count():
            assert time.monotonic() < deadline, page.locator("main").inner_text()
            time.sleep(0.1)
            page.goto(url + "register")
        expect(page.locator("main")).to_contain_text("This device's earlier")
        expect(page.locator(".banner.danger:visible")).to_have_count(0)


def check_select_all_covers_what_was_listed(browser: Browser) -> None:
    kept_id, _, gone_id = (send_tip(note) for note in ("KEEP", "spam", "gone"))
    run_qcf("fetch")
    run_qcf("mark", "read", "--unread")
    run_qcf("mark", "unread", "--search", "spam")
    run_qcf("mark", "unread", gone_id)
    with launch_ui() as url:
        page = open_tab(browser, url + "?show=Unread", has_script=False)
        run_qcf("delete", gone_id)
        run_qcf("mark", "unread", kept_id)
        page.get_by_label("Select all 2").check()
        click(page, "Delete")
        expect(page.get_by_role("heading")).to_have_text("Delete 1 message?")
        run_qcf("mark", "unread", "--read")
        action = page.locator("main form").get_attribute("action")
        list_id = page.locator("[name=all_from]").input_value()
        click(page, "Delete permanently")
        second_click = page.request.post(
            f"{url}{action}",
            form={"all_from": list_id, "action": "confirm-delete"},
            headers={"Origin": f"http://{urlsplit(url).netloc}"},
        )
        assert second_click.ok, second_click.text()
    assert list_inbox_notes() == ["KEEP"]
    run_qcf("delete", kept_id)


def check_each_tab_keeps_its_reply(browser: Browser) -> None:
    tip_id = send_tip("two tabs")
    run_qcf("fetch")
    with launch_ui() as url:
        message_url = f"{url}message?id={tip_id}"
        pages = {note: open_tab(browser, message_url) for note in ("first", "second")}
        for note, page in pages.items():
            with page.expect_response("**/autosave"):
                page.locator("#note").fill(note)
        for note, page in pages.items():
            page.reload()
            assert page.locator("#note").input_value() == note
        click(pages["first"], "Send reply")
        while list_draft_notes() != ["second"]:
            time.sleep(0.1)

        new_page = open_tab(browser, message_url)
        assert new_page.locator("#note").input_value() == ""
        assert list_shown_notes(new_page) == ["second"]
        pages["second"].reload()
        assert pages["second"].locator("#note").input_value() == "second"
        expect(pages["second"].get_by_text("already replied")).to_be_visible()
    run_qcf("delete", tip_id)


def check_paging_skips_nothing(browser: Browser) -> None:
    with ThreadPoolExecutor(8) as executor:
        notes = [f"tip {number:02}" for number in range(56)]
        ids = dict(zip(notes, executor.map(send_tip, notes)))
    run_qcf("fetch")
    with launch_ui() as url:
        page = open_tab(browser, url + "?show=Unread")
        first_notes = list_shown_notes(page)
        run_qcf("mark", "read", *(ids[note] for note in first_notes[:3]))
        run_qcf("delete", ids[first_notes[-1]])
        click(page, "Older")
        second_notes = list_shown_notes(page)
        assert sorted(first_notes + second_notes) == notes
        run_qcf("mark", "unread", *(ids[note] for note in first_notes[:3]))
        click(page, "Newer")
        assert list_shown_notes(page)[:49] == first_notes[:-1]

        for note in first_notes[:3]:
            page.locator(f'[name="{ids[note]}"]').check()
        run_qcf("delete", ids[first_notes[0]])
        click(page, "Delete")
        run_qcf("delete", ids[first_notes[1]])
        click(page, "Delete permanently")
    assert sorted(list_inbox_notes()) == sorted(first_notes[3:-1] + second_notes)
    run_qcf("delete", "--search", "tip")


def check_forms_follow_the_opened_message(browser: Browser) -> None:
    tip_id = send_tip("first tip")
    run_qcf("fetch")
    reply_id = run_qcf("reply", tip_id, "--note", "answer")["id"]
    run_qcf("fetch", *SOURCE_OPTIONS)
    run_qcf("reply", reply_id, "--note", "follow-up", *SOURCE_OPTIONS)
    run_qcf("fetch")
    with launch_ui() as url:
        page = open_tab(browser, url)
        open_message(page, "first tip")
        order = page.locator(".note, textarea, details.card").evaluate_all(
            "elements => elements.map(it => it.matches('.note') ? it.innerText : it.localName)"
        )
        assert order == ["first tip", "textarea", "details", "answer", "follow-up"]
        expect(page.locator("article").last).to_contain_text("Unread")


def check_deleted_reply_leaves_its_follow_up(browser: Browser) -> None:
    tip_id = send_tip("second tip")
    run_qcf("fetch")
    run_qcf("reply", tip_id, "--note", "second answer")
    run_qcf("fetch", *SOURCE_OPTIONS)
    with launch_ui(*SOURCE_OPTIONS) as url:
        page = open_tab(browser, url)
        open_message(page, "second answer")
        with page.expect_response("**/autosave"):
            page.get_by_label("Your reply").fill("unsent follow-up")
        page.get_by_text("Delete", exact=True).click()
        click(page, "Delete permanently")
    assert list_draft_notes(*SOURCE_OPTIONS) == ["unsent follow-up"]


def check_older_tab_overwrites_nothing(browser: Browser) -> None:
    with launch_ui() as url:
        for has_script in (True, False):
            for action in ("Send", "Inbox", "Delete permanently", "edit"):
                older = open_tab(browser, url + "write", has_script)
                older.get_by_label("To", exact=True).fill(ADDRESS)
                older.get_by_label("Note").fill("old")
                click(older, "Save draft")
                newer = open_tab(browser, older.url, has_script)
                newer.get_by_label("Note").fill("old and new")
                click(newer, "Save draft")
                expected_notes = ["old and new"]
                if action == "edit":
                    older.get_by_label("Note").fill("old!")
                    if not has_script:
                        click(older, "Inbox")
                    expect(older.get_by_text("now a second draft")).to_be_visible()
                    older.get_by_label("Note").fill("old!!")
                    click(older, "Save draft")
                    expected_notes.append("old!!")
                else:
                    older.get_by_text("Delete", exact=True).click()
                    click(older, action)
                if action in ("Send", "Delete permanently"):
                    expect(older.get_by_role("alert")).to_contain_text("another tab")
                    expect(older.get_by_label("Note")).to_have_value("old and new")
                assert list_draft_notes() == expected_notes, (has_script, action)
                run_qcf("delete", *(it["id"] for it in run_qcf("outbox")["drafts"]))
                older.close()
                newer.close()


def check_text_outlasts_its_deleted_draft(browser: Browser) -> None:
    with launch_ui() as url:
        page = open_tab(browser, url + "write")
        with page.expect_response("**/autosave"):
            page.get_by_label("Note").fill("first")
        run_qcf("delete", run_qcf("outbox")["drafts"][0]["id"])
        page.get_by_label("Note").fill("second")
        expect(page.get_by_role("alert")).to_contain_text("new draft")
        page.reload()
        expect(page.get_by_label("Note")).to_have_value("second")

        page = open_tab(browser, page.url, has_script=False)
        page.get_by_label("Note").fill("")
        click(page, "Inbox")
    assert list_draft_notes() == [""]
    run_qcf("delete", run_qcf("outbox")["drafts"][0]["id"])


def check_slow_click_cancels_the_send(browser: Browser) -> None:
    with launch_ui() as url:
        for has_script in (True, False):
            for is_cancelled in (True, False):
                with start_paused_send("waiting") as process:
                    page = open_tab(browser, url + "write", has_script)
                    page.get_by_text("waiting").click()
                    button = find_control(page, "Cancel and delete")
                    if is_cancelled:
                        button.click(delay=PRESS_DURATION_MS)
                        expect(page.get_by_role("status")).to_contain_text(
                            "is cancelled"
                        )
                        assert list_draft_notes() == []
                    else:
                        button.focus()
                        time.sleep(PRESS_DURATION_MS / 1000)
                        assert page.locator("button:focus").count() == 1
                        process.kill()
                        expect(page.get_by_label("Note")).to_have_value("waiting")
                        run_qcf("delete", run_qcf("outbox")["drafts"][0]["id"])
                    page.close()


def check_wipe_names_the_running_send(browser: Browser) -> None:
    run_qcf("codename")
    with launch_ui() as url:
        page = open_tab(browser, url + "profile")
        with start_paused_send("waiting"):
            codename_page = open_tab(browser, url + "codename")
            page.get_by_text("Wipe this profile").click()
            click(page, "Wipe permanently")
            expect(page.get_by_role("alert")).to_contain_text("Nothing was wiped")
            expect(page.get_by_text("still sending 1 note")).to_be_visible()
            expect(codename_page.get_by_role("status")).to_contain_text("Backing up")
            click(page, "Wipe permanently")
            expect(page.get_by_role("status")).to_contain_text("The profile is wiped")


def check_no_text_reaches_a_later_listener(browser: Browser) -> None:
    received: list[str] = []

    class Server(ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(204)
            self.end_headers()

        def do_POST(self) -> None:
            received.append(self.path)
            self.do_GET()

    with launch_ui() as url:
        editor, form = (open_tab(browser, url + it) for it in ("write", "restore"))
    parts = urlsplit(url)
    assert parts.hostname and parts.port
    with Server((parts.hostname, parts.port), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for page, name in ((editor, "Send"), (form, "Restore")):
            for field in page.get_by_role("textbox").all():
                field.fill("secret")
            find_control(page, name).click()
            expect(page.get_by_role("alert")).to_contain_text("qcf ui has stopped")
        server.shutdown()
    assert received == []


def record_form_posts(page: Page) -> list[str]:
    """Returns a list that gets the body of each form post. The page stays as it is."""
    bodies: list[str] = []

    def handle_route(route: Route) -> None:
        if route.request.is_navigation_request():
            bodies.append(route.request.post_data or "")
            route.fulfill(status=204)
        else:
            route.fallback()

    page.route("**/*", handle_route)
    return bodies


def hold_next_request(page: Page, name: str) -> list[Route]:
    """Returns a list that gets the next request for `name`, which the caller must end."""
    routes: list[Route] = []
    page.route(f"**/{name}", lambda route: routes.append(route), times=1)
    return routes


def wait_for_item(page: Page, items: list[Any]) -> Any:
    deadline = time.monotonic() + TIMEOUT_S
    while not items:
        assert time.monotonic() < deadline, "the page made no request"
        page.wait_for_timeout(20)
    return items[0]


def check_slow_save_posts_only_what_was_clicked(browser: Browser) -> None:
    with launch_ui() as url:
        for event in ("none", "edit", "failed save", "other button"):
            page = open_tab(browser, url + "write")
            posts = record_form_posts(page)
            with page.expect_response("**/autosave"):
                page.get_by_label("To", exact=True).fill(ADDRESS)
            routes = hold_next_request(page, "autosave")
            page.get_by_label("Note").fill("clicked")
            route = wait_for_item(page, routes)
            find_control(page, "Send").click()
            if event == "edit":
                page.get_by_label("Note").fill("edited")
            elif event == "other button":
                find_control(page, "Save draft").click()
            if event == "failed save":
                route.abort()
            else:
                route.continue_()
            if event in ("edit", "failed save"):
                page.evaluate("saveDraft()")
                assert posts == [], (event, posts)
                expect(page.get_by_text("Press it again")).to_be_visible()
                find_control(page, "Send").click()
            body = wait_for_item(page, posts)
            assert ("note=edited" if event == "edit" else "note=clicked") in body
            assert ("is_save_only" in body) == (event == "other button"), event
            expect(page.get_by_text("Press it again")).to_be_hidden()
            notice = page.get_by_text("posted already")
            expect(notice).to_be_hidden()
            if event == "none":
                find_control(page, "Save draft").click()
            else:
                note = page.get_by_label("Note")
                posted_note = note.input_value()
                note.press_sequentially(" after the post")
                assert note.input_value() == posted_note, "the response would drop it"
            expect(notice).to_be_visible()
            page.close()
    run_qcf("delete", *(it["id"] for it in run_qcf("outbox")["drafts"]))


def check_slow_launch_check_posts_no_later_edit(browser: Browser) -> None:
    with launch_ui() as url:
        page = open_tab(browser, url + "register")
        posts = record_form_posts(page)
        routes = hold_next_request(page, "launch-secret")
        page.locator("#address").fill(ADDRESS)
        find_control(page, "Register").click()
        route = wait_for_item(page, routes)
        page.locator("#address").fill("half@typed.exa")
        with page.expect_response("**/launch-secret"):
            route.continue_()
        page.evaluate("verifyLaunch()")
        assert posts == []
        expect(page.get_by_text("Press it again")).to_be_visible()
        page.locator("#address").fill("fully@typed.example")
        find_control(page, "Register").click()
        assert "fully" in wait_for_item(page, posts)
        page.close()


def check_leaving_or_another_form_cancels_the_click(browser: Browser) -> None:
    with launch_ui() as url:
        for event in ("pagehide", "other form"):
            page = open_tab(browser, url + "profile")
            posts = record_form_posts(page)
            routes = hold_next_request(page, "launch-secret")
            for name in ("passphrase", "repetition"):
                page.locator(f"[name={name}]").fill("clicked")
            page.locator("form:has([name=passphrase]) button").click()
            route = wait_for_item(page, routes)
            if event == "pagehide":
                page.evaluate("dispatchEvent(new PageTransitionEvent('pagehide'))")
            else:
                find_control(page, "Create a codename").click()
                wait_for_item(page, posts)
            with page.expect_response("**/launch-secret"):
                route.continue_()
            page.evaluate("verifyLaunch()")
            assert not any("clicked" in body for body in posts), (event, posts)
            expect(page.get_by_text("Press it again")).to_be_visible()
            page.close()


def check_counter_follows_the_note(browser: Browser) -> None:
    with launch_ui() as url:
        page = open_tab(browser, url + "write")
        counter = page.locator("#size")
        for note, expected in (
            ("é📎", "2 characters, in one record."),
            ("é" * 700, "700 characters, in 2 records"),
            ("é" * 2600, "2600 characters, which is too long. Cut about 40."),
        ):
            page.locator("#note").fill(note)
            expect(counter).to_contain_text(expected)
        expect(counter).to_have_class("danger")


def check_counter_and_question_claim_nothing_of_an_earlier_note(
    browser: Browser,
) -> None:
    with launch_ui() as url:
        page = open_tab(browser, url + "write")
        page.locator("#address").fill(ADDRESS)
        routes = hold_next_request(page, "autosave")
        page.locator("#note").fill("é" * 700)
        route = wait_for_item(page, routes)
        assert page.locator("#size").inner_text() == "700 characters"
        route.continue_()
        expect(page.locator("#size")).to_contain_text(
            "in 2 records", use_inner_text=True
        )
        for name in ("Send", "Queue"):
            page.locator("#note").fill("é" * 700)
            click(page, name)
            question = page.get_by_text("Nothing was sent yet")
            expect(question).to_be_visible()
            page.locator("#note").fill("short")
            expect(question).to_be_hidden()
            expect(page.get_by_role("button", name=f"{name} anyway")).to_have_count(0)
            page.reload()
            expect(question).to_have_count(0)


def check_prepared_send_ends_at_accepted(browser: Browser) -> None:
    with launch_ui() as url:
        page = open_tab(browser, url + "write")
        page.get_by_role("button", name="Prepare").click()
        page.locator("#address").fill("ada@news.example")
        page.locator("#note").fill("typed meanwhile")
        expect(page.locator("#preparation")).to_contain_text("Prepared.")
        expect(page.locator("#preparation")).to_contain_text(
            "a longer note still needs"
        )
        page.get_by_role("button", name="Send", exact=True).click()
        status = page.get_by_role("status")
        expect(status).to_contain_text("Accepted You are done, and can go offline.")
        expect(page.locator("main")).to_contain_text("typed meanwhile")
        page.goto(url + "profile")
        expect(page.locator("main")).to_contain_text("Every key, note and message")
        expect(page.locator("main")).not_to_contain_text("may not have arrived")


def queue_note(page: Page, note: str) -> None:
    page.locator("#address").fill(ADDRESS)
    page.locator("#note").fill(note)
    page.get_by_role("button", name="Queue", exact=True).click()
    expect(page.get_by_role("status")).to_contain_text("Queued.")


def open_stale_tab(browser: Browser, url: str) -> Page:
    """Returns a tab that never learns of a change, like one that was opened just before it."""
    page = open_tab(browser, url)
    page.route("**/refresh.js", lambda route: route.abort())
    return page


def check_cancel_follows_the_note_that_replaced_it(browser: Browser) -> None:
    with launch_ui() as url:
        first = open_stale_tab(browser, url + "write")
        queue_note(first, "queued twice")
        queue_note(open_tab(browser, url + "write"), "queued twice")
        first.get_by_role("button", name="Cancel and delete").click()
        first.wait_for_load_state()
        assert "queued twice" not in list_draft_notes()
        expect(first.get_by_role("status")).to_contain_text("The send is cancelled")


def check_cancel_keeps_the_edit_of_another_tab(browser: Browser) -> None:
    with launch_ui() as url:
        first = open_stale_tab(browser, url + "write")
        first.locator("#address").fill(ADDRESS)
        first.locator("#note").fill("older text")
        first.get_by_role("button", name="Save draft").click()
        expect(first.locator("main")).to_contain_text("The draft is kept")
        second = open_tab(browser, first.url)
        queue_note(first, "older text")
        third = open_tab(browser, first.url)
        with second.expect_response("**/autosave"):
            second.locator("#note").fill("newer text")
        first.get_by_role("button", name="Cancel and delete").click()
        first.wait_for_load_state()
        assert "newer text" in list_draft_notes()
        for page in (first, second, third):
            expect(page.get_by_text("This note has left the queue")).to_be_visible()
            expect(page.locator("#note")).to_have_value("newer text")


def check_sync_result_says_nothing_of_a_later_note(browser: Browser) -> None:
    with launch_ui() as url:
        page = open_stale_tab(browser, url + "write")
        queue_note(page, "earlier note")
        page.get_by_role("button", name="Sync now").click()
        expect(page.locator("main")).to_contain_text("The sync has")
        page.goto(url + "write")
        queue_note(page, "later note")
        page.goto(url + "sent")
        assert "The sync has" not in page.locator("main").inner_text()


def check_second_tab_asks_while_the_note_is_being_sent(browser: Browser) -> None:
    with launch_ui() as url, start_paused_send("sent twice"):
        page = open_tab(browser, url + "write")
        page.locator("#address").fill(ADDRESS)
        page.locator("#note").fill("sent twice")
        page.get_by_role("button", name="Send", exact=True).click()
        expect(page.locator("main")).to_contain_text("You have sent this note before")


def main() -> None:
    chromium_path = shutil.which("chromium")
    assert chromium_path, "chromium is not on PATH"
    expect.set_options(timeout=TIMEOUT_S * 1000)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium_path)
        for name in CHECK_NAMES:
            globals()[f"check_{name}"](browser)


if __name__ == "__main__":
    main()
