# client-4: `wipe` zeroed another program's file

**Found by** a model-run test of the command line.

**How it showed.** A `profile.db` that was a Bolt database, or a hard link to a text file, was overwritten with exit code 0.

**Cause.** Every file without SQLite's magic counted as a damaged profile.

**Fix.** A file needs one signature of a profile: the application id, the schema in the first page, or, if the magic is gone, a pointer map with the number of roots of a profile in the second page. A file of zeros is an interrupted wipe. The first page is overwritten last, so that an interrupted wipe stays recognizable. A journal is recognized by its header.

**Set aside, and wrong guesses.** Accepting any file that starts with zeros would cover disk images. Refusing every hard link would refuse a profile that a backup tool has linked.

**Cost.** One more sync for each file. A profile that has lost every signature is refused, and must be removed by hand; see also [inbox-6](inbox-6.md).

**Test.** `profile::wipe::tests`. An older test wiped a file that held only the word "damaged", which is this bug. It now requires that file to be kept, and wipes four damaged copies of a real profile.
