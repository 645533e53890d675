# mode-1: a new profile could be in a directory that others can list (open for an existing one)

**Found by** a model-run review of the fix for [client-14](../../fixed/client/client-14.md).

**How it showed.** In a directory with mode 0755 and another file, qcf created the profile and only warned. The bindings said nothing. Other users could see the file's size and times.

**Cause.** qcf must not change the mode of a directory that may be the user's home, and went on in it.

**Fix.** qcf refuses to create a profile there, and names the mode. An empty directory with the sticky bit is refused too: qcf run by root would have restricted an empty `/tmp`.
Opening a profile now restricts a directory that holds nothing else, such as that of a restored copy, unless another user owns the profile.

**Set aside.** A subdirectory with mode 0700 would give a profile two possible paths, and backups and earlier releases know one.

**An existing profile beside other files** keeps the warning. Whoever may search a directory can read the size and times of each file in it, whatever the file's mode. So the directory's mode must change, or the file must leave it.

| Option, by reading | Why not |
|---|---|
| Restrict the directory | It locks other users and services out of files that are not qcf's, such as a home directory's `public_html` or all of `/tmp` |
| Remove only the permission to list | The file's name is known, so `stat` still works |
| Move the file to a subdirectory | An earlier release would create an empty profile at the old path, and a backup of that path would hold nothing |
| Move it, and leave a symbolic link | `tar`, `cp -a` and `rsync -a` of `profile.db` would save the link alone. A process that has the file open would keep its journal at the old path, where no other process finds it after a kill |
| Refuse to open it | Stored profiles must open |

Each would risk the profile or other files to hide a size and a time. docs/reference/profile.md names what shows, and how the user moves the file.

**Cost.** A script or app that names a directory with other files must name a subdirectory for new profiles.

**Tests.** `shared_directory_keeps_its_mode_and_gets_no_new_profile` in `qcf-client`, and `directory_that_others_can_list_gets_no_new_profile_and_an_existing_one_gets_a_warning` in `sending`.
`existing_profile_beside_other_files_is_in_a_private_directory` is expected to fail.
