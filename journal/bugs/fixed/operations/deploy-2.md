# deploy-2: `server check` failed on a key volume

Found by a model-run test of the documented installation. With an ext4 volume at `key_directory`, `permissions` failed with "Permission denied" and no path.

**Cause.** The check listed every directory, and only root can list `lost+found`.

**Fix.** It checks that directory's mode and does not list it. Any other failure to list names the path.

**Cost.** None.

**Test.** `lost_and_found_of_a_key_volume_is_not_listed`.
