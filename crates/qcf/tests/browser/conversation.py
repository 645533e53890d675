"""Drives two instances of `qcf ui` in Chromium, by keyboard and without JavaScript.

Arguments: QCF_PROGRAM CLUSTER_DIRECTORY REPORTER_URL SOURCE_URL TEMPORARY_URL
With SCREENSHOT_DIRECTORY set, it saves an image of each page there.
"""

import itertools
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from playwright.sync_api import Locator, Page, expect, sync_playwright

QCF_PROGRAM, CLUSTER_DIRECTORY = sys.argv[1], Path(sys.argv[2])
REPORTER_URL, SOURCE_URL, TEMPORARY_URL = sys.argv[3:]
ADDRESS = "ada@news.example"
NOTE = '<img src="missing.png"><b>bold</b>\n\u202egnp.exe ' + "W" * 150
PHONE_WIDTH = 360
# Only a failing test waits this long.
TIMEOUT_S = 120
MAX_TAB_COUNT = 30
PAGE_NUMBERS = itertools.count()


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.2)


def run_qcf(*arguments: str | Path) -> None:
    network_file = CLUSTER_DIRECTORY / "network.toml"
    subprocess.run([QCF_PROGRAM, *arguments, "--network", network_file], check=True)


def activate(page: Page, element: Locator) -> None:
    """Reaches `element` with Tab, presses Enter, and checks that the next page fits a phone."""
    expect(element).to_be_visible()
    for _ in range(MAX_TAB_COUNT):
        if element.evaluate("element => element == document.activeElement"):
            break
        page.keyboard.press("Tab")
    else:
        raise AssertionError(f"{MAX_TAB_COUNT} presses of Tab do not reach {element}")
    with page.expect_navigation() as navigation:
        page.keyboard.press("Enter")
    # The pages of a running send or registration reload themselves.
    while "qcf-page-version" in navigation.value.headers:
        with page.expect_navigation() as navigation:
            pass
    assert page.evaluate("document.documentElement.scrollWidth") <= PHONE_WIDTH, (
        page.url
    )
    if directory := os.environ.get("SCREENSHOT_DIRECTORY"):
        page.screenshot(path=f"{directory}/{next(PAGE_NUMBERS):02}.png", full_page=True)


def click(page: Page, name: str) -> None:
    button = page.get_by_role("button", name=name, exact=True)
    activate(page, button.or_(page.get_by_role("link", name=name, exact=True)))


def reload_until(page: Page, text: str) -> None:
    def has_text() -> bool:
        page.reload()
        return page.get_by_text(text).count() > 0

    wait_until(has_text)


def open_message(page: Page, title: str) -> None:
    click(page, "Inbox")
    click(page, "Check now")
    reload_until(page, title)
    activate(page, page.get_by_role("link").filter(has_text=title))


def check_note_survives_reload(page: Page, field: Locator, note: str) -> None:
    with page.expect_response("**/focus?*"):
        field.fill(note)
    with page.expect_response(page.url):
        page.context.new_cdp_session(page).send("Page.reload")
    expect(field).to_have_value(note)
    field.press("Tab")
    expect(page.get_by_role("link")).to_have_count(0)


def read_session_key(page: Page) -> str:
    page.get_by_text("Session key", exact=True).press("Enter")
    return page.locator("details .copyable").inner_text()


def register(page: Page) -> None:
    click(page, "Register your email address")
    page.get_by_label("Email address").fill(ADDRESS)
    page.get_by_label("Name of this device").fill("Desk")
    click(page, "Register")
    maildir = CLUSTER_DIRECTORY / "mail" / ADDRESS
    wait_until(lambda: len(list(maildir.glob("new/*"))) >= 3)
    mails = "".join(path.read_text() for path in maildir.glob("new/*"))
    page.get_by_label("The mails with your codes").fill(mails)
    click(page, "Add codes")
    reload_until(page, "Sources can reach you at")


def send_request(page: Page) -> None:
    click(page, "Write")
    expect(page.get_by_role("note")).to_contain_text("slots of 1 s are too short")
    check_note_survives_reload(page, page.get_by_label("To"), "Ada@News.Example")
    page.get_by_label("To").press("Enter")
    page.get_by_label("Note").fill(NOTE)
    click(page, "Send")
    click(page, "Sent")
    expect(page.get_by_text("Nothing has been sent")).to_be_visible()
    page.go_back()
    expect(page.get_by_label("To")).to_have_value(ADDRESS)
    expect(page.get_by_label("Note")).to_have_value(NOTE)
    click(page, "Send")
    expect(page.get_by_role("alert")).to_contain_text("U+202E")
    click(page, "Send anyway")
    expect(page.get_by_role("status")).to_contain_text("Saved")
    with page.expect_download() as download:
        page.get_by_text("Download the receipt").click()
    run_qcf("receipt", "verify", download.value.path())
    page.go_back()
    page.reload()
    expect(page.get_by_text("This form has been sent")).to_be_visible()


def read_and_reply(reporter: Page, source: Page) -> None:
    open_message(reporter, "Anonymous source")
    assert reporter.locator(".note").inner_text() == NOTE.replace("\u202e", r"\u{202e}")
    expect(reporter.locator(".note *")).to_have_count(0)
    click(reporter, "Send reply")
    expect(reporter.get_by_role("alert")).to_contain_text("The note is empty")
    check_note_survives_reload(reporter, reporter.get_by_label("Your reply"), "Go on.")
    click(reporter, "Send reply")
    open_message(source, "Reply to your request")
    expect(source.locator(".note").last).to_have_text("Go on.")
    session_key = read_session_key(source)
    assert len(session_key) == 64 and session_key == read_session_key(reporter)


def follow_up_and_triage(reporter: Page, source: Page) -> None:
    source.get_by_label("Your reply").fill("There is more.")
    click(source, "Profile")
    for label in ("Passphrase", "Repeat it"):
        source.get_by_label(label).fill("open sesame")
    click(source, "Encrypt the profile")
    expect(source.get_by_role("status")).to_contain_text("Encrypted")
    open_message(source, "Reply to your request")
    expect(source.get_by_label("Your reply")).to_have_value("There is more.")
    click(source, "Send reply")
    open_message(reporter, "Follow-up")
    assert reporter.locator(".note").all_inner_texts()[1:] == [
        "Go on.",
        "There is more.",
    ]

    click(reporter, "Mark unread")
    click(reporter, "Unanswered")
    expect(reporter.locator(".list .note")).to_have_text(["There is more."])
    click(reporter, "Unread (2)")
    reporter.get_by_label("Words to search for").fill("MORE")
    click(reporter, "Search")
    assert "more" not in reporter.url.lower()
    reporter.get_by_label("Select all 1").press("Space")
    click(reporter, "Delete")
    click(reporter, "Delete permanently")
    expect(reporter.get_by_text("No message matches.")).to_be_visible()


def restore_from_codename(source: Page, page: Page) -> None:
    click(source, "Profile")
    click(source, "Create a codename")
    expect(source.get_by_role("status")).to_contain_text("Ready")
    words = source.locator(".codename li").all_inner_texts()

    def submit_form(address: str, words: list[str]) -> None:
        page.get_by_label("The address that you wrote to").fill(address)
        page.get_by_label("Your ten words").fill(" ".join(words))
        click(page, "Restore")

    page.goto(TEMPORARY_URL)
    expect(page.get_by_text("ends with qcf ui")).to_be_visible()
    click(page, "enter your codename")
    submit_form(ADDRESS, [*words[:9], "xyzzy"])
    expect(page.get_by_role("alert")).to_contain_text("word 10")
    assert page.get_by_label("Your ten words").input_value().endswith("xyzzy")
    submit_form("bob@news.example", words)
    expect(page.get_by_role("alert")).to_contain_text("no request to that address")
    submit_form(ADDRESS, words)
    expect(page.get_by_role("status")).to_contain_text("Found 2")
    open_message(page, "Reply to your request")
    assert "Go on." in page.locator(".note").all_inner_texts()
    expect(page.locator("article.own").first).to_contain_text(
        "a longer one is cut off here"
    )
    page.get_by_label("Your reply").fill("From another device.")
    click(page, "Send reply")
    expect(page.get_by_role("status")).to_contain_text("Saved")
    click(page, "Sent")
    page.get_by_text("Delete", exact=True).first.press("Enter")
    click(page, "Delete permanently")
    expect(page.get_by_role("article")).to_have_count(1)


def send_named_and_delete(page: Page) -> None:
    click(page, "Write")
    page.get_by_label("To", exact=True).fill(ADDRESS)
    expect(page.get_by_text("can prove to anyone")).to_be_visible()
    page.get_by_label("Prove that this is from").check()
    page.get_by_label("Note", exact=True).fill("Not yet.")
    page.get_by_label("To", exact=True).press("Enter")
    page.get_by_label("Note", exact=True).fill("")
    click(page, "Send")
    click(page, "Send anyway")
    open_message(page, "Verified sender")
    page.get_by_text("Delete", exact=True).press("Enter")
    click(page, "Delete permanently")
    expect(page.get_by_text("Anonymous source")).to_be_visible()
    expect(page.get_by_text("Verified sender")).to_have_count(0)


def check_notice_warning(page: Page) -> None:
    expect(page.get_by_role("alert")).to_have_count(0)
    profile, mail = CLUSTER_DIRECTORY / "other-device", CLUSTER_DIRECTORY / "mail"
    run_qcf("register", ADDRESS, "--profile", profile, "--maildir-root", mail)
    reload_until(page, "Another device registered")
    click(page, "Servers")
    expect(page.get_by_role("alert")).to_contain_text("Another device registered")
    expect(page.locator(".servers li")).to_have_count(4)
    click(page, "See your devices")
    expect(page.locator(".device")).to_contain_text(['"Desk"', "Unknown"])
    click(page, "It is mine or a colleague's")
    expect(page.get_by_role("alert")).to_have_count(0)


def wipe_profile(source: Page) -> None:
    click(source, "Profile")
    source.get_by_text("Wipe this profile").press("Enter")
    assert (CLUSTER_DIRECTORY / "profile-source").exists()
    click(source, "Wipe permanently")
    expect(source.get_by_role("status")).to_contain_text("The profile is wiped")
    assert not (CLUSTER_DIRECTORY / "profile-source").exists()


def main() -> None:
    chromium_path = shutil.which("chromium")
    assert chromium_path, "chromium is not on PATH"
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium_path)
        context = browser.new_context(
            java_script_enabled=False, viewport={"width": PHONE_WIDTH, "height": 740}
        )
        context.set_default_timeout(TIMEOUT_S * 1000)
        expect.set_options(timeout=TIMEOUT_S * 1000)
        urls: list[str] = []
        context.on("request", lambda request: urls.append(request.url))
        reporter, source = context.new_page(), context.new_page()
        reporter.goto(REPORTER_URL)
        source.goto(SOURCE_URL)

        register(reporter)
        send_request(source)
        read_and_reply(reporter, source)
        follow_up_and_triage(reporter, source)
        restore_from_codename(source, context.new_page())
        send_named_and_delete(reporter)
        check_notice_warning(reporter)
        wipe_profile(source)

        assert all(url.startswith(tuple(sys.argv[3:])) for url in urls), urls
        assert not any("missing.png" in url for url in urls)
        assert context.cookies() == []


if __name__ == "__main__":
    main()
