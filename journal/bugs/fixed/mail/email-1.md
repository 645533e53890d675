# email-1: the intakes attested an echo that a colleague's mailbox forwarded

**Found by** a model-run test of the fixes to registration.

**How it showed.** With an unsigned `To`, Eve rewrote a robot's echo and mailed it to her own address at that domain, which forwarded it to the intakes. She got the robot's keys. The provider was a mock.

**Cause.** Only the envelope sender's domain had to be the author's, and a forwarder's rewritten sender has the forwarding mailbox's domain.

**Fix.** The envelope sender must be the author, with a BATV tag at most.

**Cost.** With an unsigned `To`, a user whose provider puts another address in the envelope, as for an alias, must register with the codes.

**Test.** `only_a_delivery_by_the_senders_mail_service_is_attested` in `qcf-mail`.
