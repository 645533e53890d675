# service-1: core dumps of services, and a relay's files

**Found by** a model's review of the code. Each test was seen to fail without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Outside systemd, a server or a relay could dump its keys | Only their units set the limit | Both disable core dumps, as the other commands do | `commands_that_load_keys_cannot_dump_core` |
| A relay ignored a state file that it could not read | Every error counted as absence or damage | It exits with the cause. Only an invalid content is ignored. | `inaccessible_state_file_fails_the_start_and_a_damaged_one_is_ignored` |
| `relay --init` printed the wrong key of a damaged file | The file had no checksum | A new key is a [durable file](../../../decisions/durable-file.md). For an earlier one, `--init` makes the same correction as a start. | `relay_init_prints_no_key_of_a_damaged_file` |

**Cost.** Only root can attach a debugger to a server or relay, or read its `/proc/PID/fd` and `io`. An earlier key file with two changed digits, or without a network file that lists it, still gives a wrong key.
