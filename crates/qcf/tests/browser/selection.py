"""Checks that the inbox of `qcf ui` acts on the rows that it shows as selected.

Arguments: QCF_PROGRAM. QCF_NETWORK and QCF_PROFILE name the files of a registered client.
"""

import shutil

from playwright.sync_api import Locator, Page, expect, sync_playwright
from tabs import (
    click,
    launch_ui,
    list_inbox_notes,
    list_shown_notes,
    open_tab,
    run_qcf,
    send_tip,
)


def find_box(page: Page, note: str) -> Locator:
    return page.get_by_role("listitem").filter(has_text=note).get_by_role("checkbox")


def check_selection(page: Page) -> None:
    page.get_by_label("Words to search for").fill("loan")
    click(page, "Search")
    click(page, "Check now")
    assert list_shown_notes(page) == ["loan two", "loan one", "loan KEEP"]

    find_box(page, "KEEP").check()
    find_box(page, "KEEP").press("Enter")
    page.get_by_label("Select all 3").check()
    for note in ("KEEP", "one", "two"):
        expect(find_box(page, note)).to_be_checked()
    find_box(page, "KEEP").click()
    expect(find_box(page, "KEEP")).not_to_be_checked()
    click(page, "Delete")
    assert list_shown_notes(page) == ["loan two", "loan one"]
    click(page, "Delete permanently")
    assert list_inbox_notes() == ["other", "loan KEEP"]
    assert not any(it["is_read"] for it in run_qcf("inbox")["messages"])

    page.go_back()
    page.reload()
    expect(page.get_by_text("These messages have been deleted")).to_be_visible()


def main() -> None:
    for note in ("other", "loan KEEP"):
        send_tip(note)
    with sync_playwright() as playwright, launch_ui() as url:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        for has_script in (False, True):
            for note in ("loan one", "loan two"):
                send_tip(note)
            run_qcf("fetch")
            check_selection(open_tab(browser, url, has_script))


if __name__ == "__main__":
    main()
