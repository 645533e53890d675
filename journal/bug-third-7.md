# third-7: a comment in a multipart's header changes how a proof is read (open)

**Found by** a model-run test of the fix for [remail-2](bug-remail-2.md), and also seen before that fix. The tester knew of no mail program that writes such a header.

**How it shows.** With `multipart/mixed; boundary="b" (x)`, an honest proof is refused. In a later, nested part, the same header hides an encoded ticket number. So does an encoding of `base64;`, which is read as none.

**Cause.** `split_entity` keeps comments, so no delimiter matches.

**Left to try.** Remove them there too, and in every rule for unsigned headers that reads the boundary, since a difference between the two would reopen [echo-1](bug-echo-1.md). No fix was tried.

**Test.** `comment_after_a_boundary_does_not_change_the_text` is expected to fail.
