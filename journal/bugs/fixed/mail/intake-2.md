# intake-2: a stranger's mail cost an intake too much CPU time

**Found by** a model-run test, as a lead. A model then timed 52 repeated patterns in each parsed header, in the text and in nested parts.

**How it showed.** In the test build, eight `Message-Instance` or `DKIM2-Signature` headers with 6,300 tags each took 1.4 s.
Eight nested multiparts around 230 kB of Greek letters took 0.3 s.

**Cause.** The DKIM library parses the headers of DKIM2, and compares each tag with all earlier ones. The search for a ticket number
ran again at each level, and converted all of Unicode to lower case.

**Fix.** Both headers have the limits of `DKIM-Signature`: 8, of 4 KiB each. The search runs on the outermost multipart only, in ASCII.
The slowest remaining patterns are linear, and took about 0.15 s in that build on a busy host.

**Cost.** A proof with more or larger DKIM2 headers needs the codes.

**Test.** Seven more messages in `no_message_takes_long_to_verify`, of which three fail without the fix.
