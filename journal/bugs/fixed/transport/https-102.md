# https-102: a root that Mozilla limits to one country was trusted for every relay

**Found by** a model-run test, which replaced that root's key in a copy of the program. A certificate under it was accepted for a host outside `.tr`.

**Cause.** `webpki-root-certs` has Mozilla's certificates, and the limit is no part of the certificate.

**Fix.** Relays, and mail on a system without certificate files, use the trust anchors of `webpki-roots`, which have the limit as a name constraint.

**Cost.** None. **Tests.** `root_that_mozilla_limits_to_one_country_has_its_name_constraints`, and `built_in_roots_are_trusted_only_if_the_system_has_none`.
