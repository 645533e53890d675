# ping-1: each ping during a download halved the measured round trip

**Found by** a model that read packet traces of the emulated slow phone. A range request was hedged after 0.6 s, where a round trip of 600 ms allows 1.5 s.

**Cause.** A ping's sample was its duration less the time in which responses were arriving, since its acknowledgement may wait behind them. During a download all of that time
is transfer time, so the sample was zero, and the mean of it and the estimate halved the estimate. A lost packet causes a silence and so a ping. After a few losses, every delay was that of
a fast link: ranges were requested too late, and hedged too early. Two of 40 fetches downloaded about 400 kB twice.

**Fix.** The two times bound the round trip from below and above, and the sample is the current estimate clamped to those bounds. On an idle link they are equal, so nothing changes there.

**Test.** `ping_during_a_download_moves_the_round_trip_only_into_its_bounds` was seen failing. [slow-phone.md](../../../decisions/slow-phone.md) has the gain of this fix together with others.
