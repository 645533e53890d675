# Supervising the local cluster's processes

## Problem
`cluster up` exits and leaves 44 processes, which later commands must find, and never confuse with a
process that has reused a pid. `demo` must leave none behind, even after SIGKILL. The lab runs its own
server program, so the mechanism cannot depend on the child's cooperation.

## Finding a process
| Option | Verdict |
|---|---|
| A pid file alone | Signals a stranger after a reboot. Counts a zombie as alive, and containers often have no reaper. |
| Pid and start time from `/proc` | Linux only, and needs separate handling of zombies and reboots |
| A resident supervisor with a control socket | One more protocol, and the cluster is lost if the supervisor is killed |
| **`flock` on the pid file, inherited as standard input** | The kernel ties the lock to the process's life. Works for any program, and needs no `unsafe`. |

If the launcher wrote the pid after the spawn, a SIGKILL between the two would leave an unrecorded
child. So `sh -c 'echo $$ >&0 && exec "$@"'` writes it, and a reader waits while the file is locked
but empty.

## Cleanup after SIGKILL
`PR_SET_PDEATHSIG` was the first idea. It fires when the spawning *thread* ends, which is wrong under
a test harness or a thread pool; it is Linux only; it misses servers that a separate `cluster start`
spawned; and it removes no files. A guard process that blocks on a pipe has none of these faults. These
options were compared by reasoning; only the chosen ones were built.

## Ports
Four listeners for each of 100 servers leave no room for relays within 400 ports. A Unix socket for the
admin endpoint would limit the directory's path to about 90 bytes, and Prometheus cannot scrape it. So
above 96 servers the admin endpoints move to 127.0.0.2.

Concurrent tests need ranges that stay theirs while a killed server's port is free. Binding the TCP
ports would block the servers, so a reservation binds the *UDP* port of every 50th number.
