# browser-3: the page sent text that was typed after the click, also after saying that it could not be sent

**Found by.** A model-run test of the page in Chromium, on cceb0ea.

**How it showed.** A suspended command held the profile. After Send, the page said "it cannot be sent". The user typed on, the command
resumed, and the page sent the longer text without another click.

**Cause.** The editor's `submit` listener waited for the queue of autosaves, and then called `requestSubmit`, which reads the fields anew.
Nothing cancelled that wait. Every other form with a text field (register, codes, restore, passphrase, search) did the same around its
check of the launch secret.

**Fix.** One function, `submitAfterCheck`, holds the one pending click of a page. An edit of its form, a failed earlier save or leaving the
page cancels it with a banner, and a later click replaces it.

**Other options.** Freezing the form would keep the user from copying her text, or from stopping the send, for as long as the lock is held.

**Cost.** Whoever types between the click and the end of its check presses the button again.

**Test.** `delayed_click_posts_only_the_clicked_form_in_chromium`.
It failed with each of these removed: the cancellation by an edit, in the editor and in the registration form; that by a failed save; and the replacement by a later click.
It passed without the cancellation by leaving the page or by another form's button, so it has got a check that fails without either.
