# journal-3: A crash loop raised no alert

A lead of a model's reading, shown by a model-run test. A server, a relay and a mix were killed every 11 to 14 s for 12 minutes, and their real scrapes were replayed in `promtool`. No rule fired for the relay or the mix. `QcfServerDown` fired only because five scrapes in a row happened to meet a restart.

**Cause.** Each rule needs its condition for the whole of its `for`, and one scrape of a running process restarts that.

**Fix.** Each file has a rule for over 3 restarts in an hour, which it counts by a counter's resets or by failed scrapes. All three fire on the same scrapes.

**Cost.** A mix that dies before every release has no counter that resets, and is noticed only through its failed scrapes.

**Test.** The `Restarting` cases of `packaging/test_alerts.py`.
With the three rules removed, all six cases failed. With either half of each expression removed, the three cases of that half failed.
