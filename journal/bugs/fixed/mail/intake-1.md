# intake-1: an OpenPGP armor header hid a robot's words

**Found by** a model's reading of the body rules for [echo-1](echo-1.md), and repeated on real processes with a mock robot.

**How it showed.** A robot that writes to two intakes began with the stranger's display name, `-----BEGIN PGP SIGNED MESSAGE----- Hash:`.
Its own words in that line were skipped, and he got the keys, without a change to any header.

**Cause.** The whole `Hash:` line of an inline signature was skipped.

**Fix.** It is skipped only if it holds nothing but the names of OpenPGP's hash algorithms.

**Cost.** None known.

**Test.** A case of `signed_replies_and_list_copies_prove_nothing` in `qcf-mail`.
