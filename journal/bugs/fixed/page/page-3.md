# page-3: the refresh swallowed Cancel and delete

**Found by** a model-run test of the local page in Chromium.

**How it showed.** 10 of 74 clicks did nothing, and the note was delivered. The keyboard could not reach the button, and an opened box closed by itself.

**Cause.** Pages reloaded on a timer, every second during a send.

**Fix.** `refresh.rs` reloads a page only once its content has changed. A script polls, updates the progress in place, waits for a pressed button, and reopens boxes. Without JavaScript, the page has an image whose response is held until the change; a browser starts the timer of a refresh only after that.

**Set aside, and wrong guesses.** A frame that refreshes itself cannot move its parent on to the outcome. Holding the response of the reload keeps a navigation pending. `window.stop()` cancels a `Refresh` header, but could also cancel an early click.

**Cost.** Without JavaScript, a waiting tab shows that it is loading, and the progress needs a reload. Beyond four such tabs, the others reload on the timer.

**Test.** `check_slow_click_cancels_the_send` in `tests/browser/tabs.py`.
