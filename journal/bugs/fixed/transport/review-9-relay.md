# A relay's new key file was neither atomic nor durable

**Found by** a model-run review of the code.

**Symptom.** A kill during `qcf relay --init` left an empty key file, which the next `--init` refused. By reading, a power loss could also remove a key that had been printed.

**Cause.** The file was written in place, and its directory was not synced.

**Fix.** `qcf_files::create_atomically` syncs a temporary file, gives it its name unless that exists, and syncs the directory.

**Cost.** A file sync and a directory sync, once.

**Tests.** `transport::init_that_is_killed_while_it_writes_the_key_can_be_repeated`. No test cuts the power.
