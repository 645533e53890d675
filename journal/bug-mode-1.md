# mode-1: a new profile could be in a directory that others can list

**Found by** a model-run review of the fix for [client-14](bug-client-14.md).

**How it showed.** In a directory with mode 0755 and another file, qcf created the profile and only warned. The bindings said nothing. Other users could see the file's size and times.

**Cause.** qcf must not change the mode of a directory that may be the user's home, and went on in it.

**Fix.** qcf refuses to create a profile there, and names the mode. An empty directory with the sticky bit is refused too: qcf run by root would have restricted an empty `/tmp`.
Opening a profile now restricts a directory that holds nothing else, such as that of a restored copy, unless another user owns the profile.

**Set aside.** A subdirectory with mode 0700 would give a profile two possible paths, and backups and earlier releases know one.

**Cost.** A script or app that names a directory with other files must name a subdirectory for new profiles. An existing profile beside other files must still open, so it keeps the warning.

**Tests.** `shared_directory_keeps_its_mode_and_gets_no_new_profile` in `qcf-client`, and `directory_that_others_can_list_gets_no_new_profile_and_an_existing_one_gets_a_warning` in `sending`.
