# mix-10: answers never returned over a slow link

**Found by** a model-run test of the mixes. At 1.5 Mbit/s a delivered request had no receipt after 250 s.

**Cause.** That of [mix-2](mix-2.md).

**Fix.** That of mix-2.

**Cost.** That of mix-2.

**Test.** `answers_return_over_a_slow_link`.
