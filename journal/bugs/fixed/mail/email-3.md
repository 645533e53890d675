# email-3: bytes that a signature ignores changed what a proof said

**Found by** a model-run test of the fixes to registration.

**How it showed.** A bare CR in a robot's signed mail hid its ticket number, its quotation or its first part. A form feed hid the signature's expiry. Each gave away the robot's address,
if its mail also passed the rule for recipients.

**Cause.** The DKIM library leaves those bytes out of the hash, and the content was checked on the raw message.

**Fix.** A bare CR is refused, and a form feed in a header. That was the suggested fix, and it was not enough: a space on the blank line after a part's headers, which
relaxed signatures ignore by the standard, made the robot's first words a header. So the body is also checked in the library's canonical form.

**Cost.** One more copy of the message for each check.

**Tests.** `dkim::malleability` in `qcf-mail`.
