# A dead mix and a dead relay together refused every send

**Found by** a model-run test of the whole network under faults.

**Symptom.** With 600 s slots, one of four mixes and one of three relays killed, every send was refused after 26 to 34 s with
"no relay is available", for about a third of all slots. Each fault alone was tolerated. Slots of 1 s hid it, because the bad slot
passed within the timeout.

**Cause.** A call to a mix goes through every relay, and `run_attempts` returned the last attempt's error. A dead relay is tried
last, so its "connection refused" replaced the answer of the two live ones, that the mix is unreachable. The slot search takes a
link failure to apply to every slot, so it never asked for a later one.

**Fix.** `Call::choose_error` ranks the errors of a call's attempts, in sequence or overlapping. The failure of a relay that gave no answer
never replaces another relay's answer. For a mix, an overloaded relay does not either. `was_sent` is still taken from the
bytes of all attempts, so no outcome moves between refused and unknown.

**Cost.** None measured. A lying relay beside a dead one can now move a send to a later slot, where it could refuse it before.

**Tests.** `combined_faults::dead_relay_is_not_blamed_for_an_unreachable_mix_or_server` in qcf-relay. On real processes with 600 s slots, 6 of
6 sends were accepted after 7 to 11 s in each of three clusters: the mix and two relays killed; the mix killed and two relays paused; the
mix and one relay paused and another relay killed.
