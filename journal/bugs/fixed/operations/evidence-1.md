# evidence-1: a small file of evidence makes `qcf status` derive half a million rows

**How it showed.** In [a model's review](../../../measurements/master-reshare-review.md), by reading. No release had it.

## Cause

The evidence of a first hop names its cover by a count, and the verifier derived those rows before it looked at the output. A liar can sign a hop with 524,288 rows of cover and report itself.
`qcf status` downloads the file, and then needs 1 GB and 6.3 million hashes to the curve (computed), which its timeout cannot interrupt. Operators run that command after a seizure.

## Fix

The cover may not have more rows than the output, which the file holds. So the limit of the download bounds the work.

**Test.** `evidence_with_more_cover_than_its_hop_has_rows_is_refused`, in which the file was accepted.
