# draft-4: an edit does not cancel a Send whose post has left

**Found by** a model-run test of the fix for [browser-3](bug-browser-3.md).

**How it shows.** Another process takes the profile's lock between the click's autosave and its post. An edit during that wait cancels nothing: the clicked text is sent,
and the edit becomes a second draft. The sentence that browser-3 added to the manual promised a cancellation.

**Cause.** A page cannot recall a post, and `qcf ui` stores and sends a posted note even if the browser disconnects.

**Change.** The post is still not cancelled, so the case that showed this ends as before. The page now says at the edit, or at another button, that the form has been posted, and the manual names that moment.

**Not tried.** A request that cancels a post which waits in `qcf ui`. It would race with the release of the lock, so an edit could still come too late.

**Cost.** None.

**Test.** `delayed_click_posts_only_the_clicked_form_in_chromium` checks the notice.
