# links-204: a state transfer over a distant link is slower than before the pacing

**How it showed.** In a model-run test on real processes with busy cores. 22 MB at a round trip of 200 ms took 4.1 to 11.3 s, against 2.5 to 2.8 s with 0dcaf61f. With 3% loss it took 18.3 s against 5.8 s.

**Cause.** By reading, it is the cost of [pacing](../../../decisions/bulk-pacing.md). The window of a new connection starts at 8 KiB, and a retransmission delays fragments as a queue does.

**State.** No fix has been tried, and it has no test. A larger first window let 39 senders queue 5 s in the model of a downlink of 2 Mbit/s.
