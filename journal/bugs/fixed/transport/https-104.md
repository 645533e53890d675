# https-104: a chain that clients refuse replaced a working certificate

**Found by** a model-run test. With no line break between two PEM blocks, the relay loaded only the first, counted no failure, and every client failed with `UnknownIssuer`.
A file that was cut in or before its second `BEGIN` line did the same, and so did a renewal that had expired or was not valid yet.

**Cause.** The relay checked only that the key suits the first certificate, and the PEM parser skips what it does not recognize.

**Fix.** While the chain in use passes the clients' own verification, its replacement must pass too. Refused files are tried again every second, so one that is not valid yet is taken once it is.
The parser also refuses a `BEGIN` marker that it has skipped or that is cut, which protects the first start and a chain of an authority that the relay does not know.

**Cost.** A relay that moves from a public authority to a private one needs `QCF_CA_FILE` or a restart. Host names are not checked, since the relay does not know its own.

**Test.** `renewal_that_clients_would_refuse_leaves_the_previous_certificate`.
