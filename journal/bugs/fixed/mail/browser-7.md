# browser-7: after `qcf register --restart`, the page refused the newest codes and accepted the discarded ones

**Found by.** A model-run test of the page in Chromium, on cceb0ea.

**How it showed.** The page called the newest mails those of an earlier registration, and registered with the discarded ones.

**Cause.** A call whose attempt had left the profile only stopped saving it. It ran on until its proof timeout.

**Fix.** A call checks every second whether its attempt is stored, suspended, or the one that has registered. Otherwise it ends with
`Replaced`. The page then continues the stored attempt with the pasted codes. The page's Cancel ends a running command in the same way.

**Other options.** Ending whenever the attempt is not the current one would fail a call whose twin has just finished, and one that a call
for another address has only suspended.

**Cost.** A second read of the profile each second during a registration. Discarded codes can work for that second.

**Test.** `registration_of_the_page_ends_when_a_command_restarts_it`.
