# handover-3: At 32 kbit/s, three stalls during a proof's upload made the registration fail

Found by a model-run test of a 200 kB proof behind a SOCKS5 proxy of 32 kbit/s, whose circuits stalled for 10 s three times, 35 s apart. 8 of 10 clients failed after about 400 s, and blamed healthy servers or the relay. It is what remained of [pacer-1](pacer-1.md).

**Cause.** Each stall repeated the calls on a further connection, and the earlier ones resumed. Three connections send at least 3,840 bytes/s before framing, into a link of 4,000.

**Fix.** If an email's upload stalls while two connections of the operation upload, the repeat cancels it. Other requests are repeated as before. All 16 clients then registered, in 403 to 412 s, at a host load of 50 to 105.

**Cost.** The cancelled attempt loses its bytes, and can no longer answer if its repeat fails; the registration then calls again. Two connections still upload the same bodies, 1.3 MB in all.
A call's last attempt is never repeated or cancelled, so calls of different ages may still use three connections.

**Test.** `email_is_uploaded_on_two_circuits_at_most` in `qcf-relay`'s transport tests.
