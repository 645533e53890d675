# chain-2: relays took a longer route for overload

**Found by** a model-run test that raised the round trip between relays and servers from 20 to 280 ms.

**How it showed.** All three relays limited operations to their minimum, and 711 of 2,411 sends were refused, with nothing queued.

**Cause.** Everything above the lowest round trip of 5 to 10 minutes counted as queueing delay. That part does not fall with the load, so the limit fell to its floor and stayed there.

**Fix.** A round trip that stays steady while the relay admits its minimum becomes the baseline. A steady delay above the target lowers the limit at its fastest, so that this test comes soon.
The same run then saved all 2,466 sends, and the slowest fetch took 2.3 s in place of 36.

**Set aside on paper.** Resetting the baseline after some seconds at the lowest limit: a large queue that is draining would raise it, and a delay just above the target takes a minute to reach that limit.

**Cost.** Such a change still limits operations for some seconds. A relay that admits its minimum also takes a standing queue of others' traffic for distance, until a probe is faster again.

**Test.** `relay_stops_limiting_after_its_route_has_become_longer` and `only_a_steady_round_trip_replaces_the_base` in `qcf-relay`.

**Overload.** `benchmarks/overload.py`, as goodput a second, on a host at a load of 60 to 150. Only runs side by side had the same conditions.

| Case | Before | After |
|---|---|---|
| `fetch 400 --relay-mbit 1000`, side by side | 190, 194, 191 | 191, 196, 193 |
| `fetch 200 --relay-mbit 500`, side by side | 97 | 98 |
| `fetch 700 --duration-s 15 --server-cores 2`, side by side; the load generator was 1 to 23 s late | 20, 245 | 153, 194 |
| The first case, in turn; the generator was 4 and 0.4 s late before, and 6 and 14 s after | 169, 194 | 121, 101 |

The runs with a late generator decide nothing, and three of those after the fix and one before had stale fetches. Overload of the CPU has yet to be compared on a quiet host.
