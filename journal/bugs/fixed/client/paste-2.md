# paste-2: a word in Latin letters after an address got no hint

**Found by** a model-run test of the fix for [pacer-5](../mail/pacer-5.md), and repeated on real processes.

**How it showed.** `ada@paper.com.Thanks`, `ada@paper。com。Thanks` and `ada@paper.comThanks` were sent without a question, and got receipts.

**Cause.** The hints looked for another script or a sign. Nothing knew which top-level domains exist.

**Fix.** A domain needs a confirmation if the Public Suffix List lacks its top-level domain, and it starts with a whole domain or that label starts with a common top-level domain.
Domains that the network lists, and the reserved top-level domains such as `.example`, count as real. The canonical form is unchanged.

**Set aside on paper.** A hint for every label after `com`, `gov` and the like would question `mail.gov.scot`, and miss `paper.de.Danke`. One for every unknown top-level domain would question all that are newer than the program.

**Cost.** The client depends on the crate `psl`, which holds the list. An address such as `ada@mail.news.lan`, under a private or a newer top-level domain, needs a confirmation.
A word that is itself a top-level domain, as in `ada@paper.com.Best`, cannot be told from a real address.

**Tests.** `ascii_word_after_a_whole_domain_gets_a_hint` in `qcf-client` was seen failing without the fix. `subdomain_that_is_also_a_top_level_domain_gets_no_hint` has the real addresses.
