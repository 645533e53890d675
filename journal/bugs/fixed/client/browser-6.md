# browser-6: an answer to `qcf send` destroyed text that the page had saved meanwhile

**Found by** a model-run test of the page beside the command line.

**How it showed.** `qcf send` stored its draft and asked about a mistyped address. The draft was rewritten in the page. Either answer then restored the old text, and Yes sent it.

**Cause.** The command stored and claimed its own copy without comparing the stored one.

**Fix.** The command remembers the version that it has last read or stored, and both transactions replace no other. If the draft has changed, it sends nothing and exits with 2.
Text that only the command has, as after `--edit`, is kept as a new draft.

**Cost.** After such a conflict the user sends again, and may have two drafts. The bindings' `send_draft` and `save_draft` still replace the stored draft with their argument.

**Test.** `terminal::send_that_waits_for_input_overwrites_no_text_of_another_editor`.
