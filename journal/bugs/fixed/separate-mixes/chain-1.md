# chain-1: a mix that could not deliver kept taking senders

**Found by** a model-run test of an exit behind an egress firewall.

**How it showed.** One of four mixes reached the relays and the mixes, and no gateway. It stayed `active` and confirmed keys, and 6 of 24 accepted sends were lost.

**Cause.** A mix judged itself by its checkpoints, which come through a relay, and by small calls. Nothing fed the failures of groups or parts back to the offers.

**Fix.** Three checks, in mixes.md: probes of every gateway, the results of groups, and the progress of each transfer to an exit. The first run now saves 24 of 24.
So do three runs that dropped packets of 1 KiB or more to the servers, from them, and to the exits. Those blocked within 60 s, stayed blocked after every slot had expired, and resumed within 10 s of the repair.

**Set aside on paper.** A limit on the backlog's age: a flooding entry or a slow link would stop a healthy exit, and the backlog vanishes when it expires.
Requiring f + 1 probes before the first key: each sender would wait for a dial after every start and outage. A probe of a group's size at all times: too much for 256 kbit/s.

**Cost.** Each mix keeps a connection to every gateway, with an empty probe every 2 s. An exit that reaches 1 to f honest gateways stops, although it could deliver. The wire has a new rejection, 10.
Slots that were offered before the detection, or between a restart and the next detection, still expire if the fault lasts an hour, like those of a dead mix.

**Test.** `mixes::blocked_links` in `qcf`'s end-to-end tests, and `server_reach` in `qcf-mix`.
