# page-5: Wipe destroyed a note that was being sent

**Found by** a model-run test of the local page in Chromium.

**How it showed.** The codename said Ready, Wipe warned only to write it down, and the note was never delivered.

**Cause.** Both looked only at missing backups, and a note has none until its record exists.

**Fix.** Wipe counts the notes that no mix has accepted, and the drafts. Its form lists what it warned of, and a post that lacks any of them shows the warning again. The codename is not Ready while a draft is being sent.

**Set aside, and wrong guesses.** Refusing the wipe was set aside: someone in danger must be able to wipe at once.

**Cost.** A second click if the profile has changed since the page was shown.

**Test.** `check_wipe_names_the_running_send` in `tests/browser/tabs.py`.
