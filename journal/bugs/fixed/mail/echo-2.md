# echo-2: a stranger's "[image:" still hid a robot's words

**Found by** a model-run test of the fix of [email-4](email-4.md), with a mock robot that begins with the stranger's display name.

**How it showed.** The name was `[image:`, and the text began with `]`. The robot's words, quotation and ticket number between them counted as an image.

**Cause.** An image could hold any text on one line, and HTML is reduced to one line.

**Fix.** An image holds only a file name or an id, without white space or a colon.

**Cost.** A proof below a logo whose description has several words, in a plain-text part, needs the challenge proof.

**Test.** Two cases of `signed_replies_and_list_copies_prove_nothing` in `qcf-mail`.
