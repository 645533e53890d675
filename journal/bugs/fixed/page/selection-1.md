# selection-1: a bulk action took messages that the user had not seen as selected

**Found by** a model-run test.

**How it showed.** `delete --search` removed every match without a list. In the page, Select all ticked no row, and a click on a row, meant to spare it, changed nothing. Enter on a checkbox marked messages read.

**Cause.** The selection existed only on the server, and the first button of the form was Mark read.

**Fix.** On a terminal, `qcf delete` lists a filter's matches, asks, and deletes exactly those ids. In the page, each row has a second, ticked box, which the style sheet shows while Select all is ticked, so no script is needed. The question before a deletion lists the messages. The form's first button does nothing.

**Wrong guess.** A disabled first button was expected to stop Enter, as the HTML standard says. Chromium passes over it when the key is pressed on a checkbox, and the test failed. The button now has `formmethod="dialog"`.

**Cost.** A script still deletes by a filter without a question, as documented.

**Tests.** `deletion_by_a_filter_lists_its_matches_and_deletes_only_those` and `page_acts_on_the_rows_that_it_shows_as_selected_in_chromium` in `qcf`'s end-to-end tests were seen failing without the fix.
