# scope-1: a certificate could decode to a value whose encoding did not decode

**Found by** the fuzz target `executor`, among its first 30,000 random inputs.

**How it showed.** A revocation with four edited fields decoded, and its own encoding then did not. No such certificate verifies, since no roster has its version. Whether a server
ever passes one on before it has verified it was not traced.

**Cause.** The default scope of a claim has no prefix, and any other starts with four bytes of 255. The decoder also took that prefix before the default scope. With a
`roster_version` of 2^32 - 1 after it, the version was later read as the prefix.

**Fix.** The decoder refuses the prefix before the default scope. No release wrote that. By reading, the markers of a header, a body and the parameters have no such case.

**Cost.** None. **Test.** `default_scope_has_no_second_encoding`.
