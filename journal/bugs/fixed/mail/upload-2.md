# upload-2: tokens for a false email kept the polls for the true one paused

**Found by** a reading of the fix for [pacer-3](pacer-3.md), and repeated by a model-run test: 13 servers at 32 kbit/s, of which the first 4 accept a false email of 100 kB.

**How it showed.** Two clients uploaded 1.1 MB each, and registered in 316 and 323 s. With the fix, two uploaded 0.7 MB and took 215 and 224 s.
With more servers and a larger email, by computation, the pause can outlast the 15 minutes for which intakes keep the true one.

**Cause.** Each token offset one refusal, so f lying tokens cancelled f honest refusals, each of which takes an upload.

**Fix.** An email pauses the polls only while fewer servers have refused it than emails have been collected. So each refusing server causes one download, whatever the tokens say.

**Other option.** If tokens offset nothing, one liar that refuses every separately signed copy would cause a download of each.

**Cost.** A false refusal of the true email always costs one download, where an earlier token used to save it. Liars that are asked first still take one upload each.

**Test.** `tokens_offset_no_refusal_before_it_has_caused_a_download` in `qcf-client`, which was seen to fail without the fix.
