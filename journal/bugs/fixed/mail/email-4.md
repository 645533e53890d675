# email-4: a stranger's "[image:" hid the tag that a ticket system appends

**Found by** a model-run test of the fixes to registration.

**How it showed.** The subject `qcf proof DIGEST [image:` came back with `- We have received your request [Ticket #4711]`, and was accepted.

**Cause.** Everything up to the next `]` counted as an image, in the subject too.

**Fix.** A subject has no images. One in the body lies within one line, and has no other bracket.

**Cost.** A proof below a logo whose description is wrapped over two lines is refused, and its user is sent to the codes.

**Test.** Four cases of `signed_replies_and_list_copies_prove_nothing` in `qcf-mail`.
