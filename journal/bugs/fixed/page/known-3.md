# known-3: a later listener on the address of `qcf ui` received a note

**Found by** a model-run review, and listed as a limit of the page.

**How it showed.** After `qcf ui` had stopped, the next keystroke in an open tab posted the note to whoever listened on its address.

**Cause.** The token proves the tab to the listener. Nothing proved the listener to the tab.

**Fix.** Each page holds a secret of the launch. Before the script saves a draft or submits any form with typed text, the listener must return that secret. A stranger learns the token from this request, but the launch that would answer it has ended.

**Set aside, and wrong guesses.** Encrypting the text in the script would also close the gap between the two requests, with a second wire format for every form.

**Cost.** One more request on loopback. Without JavaScript nothing can be checked, and neither can a listener that takes over between the two requests.

**Test.** `check_no_text_reaches_a_later_listener` in `tests/browser/tabs.py`.
