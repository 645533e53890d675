# known-1: two lying servers and an echoing robot gave away an address

**Found by.** It was a documented limit of cf182ff.

**How it showed.** With an unsigned `To`, 2 attestations sufficed for 4 intakes, whatever the roster's size, and 1 for a domain without SPF.
With one intake, a robot's answer to it was a proof.

**Cause.** The threshold came from the number of intakes, although up to f servers of the roster may lie, and each could sign an
attestation.

**Fix.** f + 1 servers of the roster must attest. An intake refuses such mail at once, and names the challenge proof, if the network lists
no more than f intakes. A proof always needs two recipients, so a network with one intake offers only the codes. Without an SPF record only
a loopback client is attested, since a lying server may have a private address.

**Other options and wrong guesses.** Refusing every domain without SPF would be simpler, but local clusters have none.

**Cost.** With 40 servers, mail from Microsoft 365 needs 14 intakes in place of 2, and 27 to tolerate 13 faulty ones.

**Test.** `attestations_of_the_faulty_servers_earn_no_token` and the test after it in `qcf-server/tests/registration/attestation.rs`;
`message_to_the_only_intake_of_a_network_proves_nothing`; `private_client_is_not_attested_for_a_domain_without_a_policy`.
