# throughput-1: 300 registrations a second exceed servers of 4 cores (open)

**How it shows.** In `shutdown` at full size, 41,212 of 54,000 registrations failed, and 202 of 90,000 sends. Of the errors that the report lists by their text, nearly all were `no server gave a receipt within 12s`, from overloaded servers.

**Cause.** A block takes at most 128 records with work, because a proposal carries them whole, and a registration's notice is two. With regions up to 300 ms apart and 13 servers down there were 2.1 to 2.6 blocks a second.
Each origin has a quota of 4, so 27 give 108 a block. That is about 125 registrations a second at best, and 71 succeeded, since a registration that times out has often used a record already.

The cores are the next limit. The pool that issues shares took 0.6 core for that rate, and the servers were 79% busy.

**What is fixed.** Proposals name records by key, so a block of 27 origins takes 432. Under overload, servers shed new registrations first, and clients repeat their notices. [The decision](../../../decisions/registration-throughput.md) has each change's gain and tests.

**What remains.** A registration costs every server about 9 ms of cryptography. So 300 a second need 2.7 cores, which a server of 4 does not have beside the rest of `shutdown`. Registrations then wait.

**At full size after those changes** (b3127c9a, one run of `shutdown`), no send failed, and their p99 fell from 6.8 to 3.4 s. But 44,003 of 54,000 registrations failed, which is more than before.
Those whose errors the report lists had codes from too few servers after the lab's 30 s. None that began after 80 s finished, but for a few. So the computed 150 a second were too hopeful: about 55 finished on average.
With 13 down, a registration needs a code from every server. The likely cause is that each server sheds other challenges, and so spends its time on registrations that cannot finish.

**Test.** None fails for this rate, which needs 40 machines.

**Admission control.** Servers now refuse the same new registrations while their shares are behind, and the client reports that ([the decision](../../../decisions/registration-admission.md), with its runs).
`overload_ends_the_registration_once_more_than_f_plus_one_servers_refuse` and `servers_refuse_the_same_new_registrations_and_no_later_step` test it. A registration still needs about 7.7 ms of cryptography on every server.

[At full size](../../../measurements/write-path.md#registrations-beside-13-that-delay-or-forge-shares), about 130 a second finish while the load lasts, and at 300 a second the admitted ones wait for half a minute.
