# journal-1: A handover took a new server that was cut off

A lead of a model's reading, shown by model-run tests with 4 and 7 servers. `change submit` printed "Ready for the handover: 7/7" and handed over, and the new server stayed `recovering`. It had reached 3 peers from its start, or had lost all but f after it.

**Cause.** One peer can supply every block. Only the clock check needed more, it needed f + 1, and its samples never expire.

**Fix.** A new server is ready only while statements arrive from a quorum of the new roster, counting itself. Every member that consents sends them, and the handover needs a quorum of those anyway. While fewer have reported, `submit` names the silent members too.

**Wrong guess.** The lead proposed the status's `is_cut_off`. That counts the current roster, whose departing servers never admit a new one.

**Cost.** A new server is ready up to half a second later.

**Tests.** `a_new_server_is_ready_only_while_it_reaches_a_quorum_of_its_roster` in the simulation, and `silent_members_are_named_while_a_new_server_lacks_them`.
