# draft-4: an edit does not cancel a Send whose post has left

**Found by** a model-run test of the fix for [browser-3](browser-3.md).

**How it shows.** Another process takes the profile's lock between the click's autosave and its post. An edit during that wait cancels nothing: the clicked text is sent,
and the edit becomes a second draft. The sentence that browser-3 added to the manual promised a cancellation.

**Cause.** A page cannot recall a post, and `qcf ui` stores and sends a posted note even if the browser disconnects.

**Lost text.** The edit became a draft only after a pause in the typing. In Chromium, the response replaced the page while the user typed on, and her last 21 characters were nowhere.

**Fix.** A note's text fields are read-only from the post on, so every edit that the page accepts cancels the click. A key press or another button then says that the form has been posted.

**Why the post is not cancelled.** It sends what the form held at the click, and the manual names that moment. No release promised more: a note is stored once Send is pressed,
and a deletion stops the send or says that it has left. A request that cancels a waiting post would race with the release of the lock, so an edit could still come too late.

**Cost.** Whoever stops the browser during a post reloads the page to edit again. The text can still be copied.

**Test.** `delayed_click_posts_only_the_clicked_form_in_chromium`, which failed without the fix.
