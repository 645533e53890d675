# `qcf send --temporary` succeeded without showing its codename

**Found by** a model-run test that replayed other projects' bug reports.

**Symptom.** With standard error at `/dev/null` or `/dev/full`, the text format said Saved and exited with 0. The words were nowhere, so no reply could be read.

**Cause.** They went only to standard error, whose failures are ignored.

**Fix.** The text format writes them to standard output before the send, and to standard error too unless both are the terminal. With `--json` they go to
standard error before it, and into the result. If that first write fails, nothing is sent.

**Cost.** The words are on standard output, so a script must keep that out of its logs. A send whose first write fails is not made.

**Tests.** `sending::failing_output_loses_no_codename_and_makes_no_saved_send_a_failure`.
