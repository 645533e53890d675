# chain-2: relays took a longer route for overload

**Found by** a model-run test that raised the round trip between relays and servers from 20 to 280 ms.

**How it showed.** All three relays limited operations to their minimum, and 711 of 2,411 sends were refused, with nothing queued.

**Cause.** Everything above the lowest round trip of 5 to 10 minutes counted as queueing delay. That part does not fall with the load, so the limit fell to its floor and stayed there.

**Fix.** A round trip that stays steady while the relay admits its minimum becomes the baseline. A steady delay above the target lowers the limit at its fastest, so that this test comes soon.
The same run then saved all 2,466 sends, and the slowest fetch took 2.3 s in place of 36.

**Set aside on paper.** Resetting the baseline after some seconds at the lowest limit: a large queue that is draining would raise it, and a delay just above the target takes a minute to reach that limit.

**Cost.** Such a change still limits operations for some seconds. A relay that admits its minimum also takes a standing queue of others' traffic for distance, until a probe is faster again.

**Test.** `relay_stops_limiting_after_its_route_has_become_longer` and `only_a_steady_round_trip_replaces_the_base` in `qcf-relay`.
