# signer-7: a flipped bit in a large vote journal was not corrected

**Found by** a model's review of [the vote journal](../../../decisions/vote-journal.md), before its release.

**How it showed.** With one flipped bit in the only intact copy of a 4 MiB journal, the start reported every vote as lost. On all servers that would stop the network.

**Cause.** The start hashed the file once for each bit. That is quadratic, so it skipped a file of over 96 KiB, a size that an outage of a few hundred views reaches.

**Fix.** A copy ends with five bytes of parity, which give the position of one flipped bit in one pass. SHA-256 confirms the result.

**Options not chosen.** A higher limit: 96 KiB already mean hashing 77 GB. A checksum for each page: it needs a second checksum to bind the pages to one write. Parity in every key file: those are small, and 0.3.0 reads them.

**Cost.** One more pass over a copy at each write, which was not timed.

**Tests.** `flipped_bit_in_the_only_copy_of_a_large_journal_is_corrected` failed before. `every_flipped_bit_is_corrected` covers both formats.
