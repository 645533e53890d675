# phone-7: a quote or dash that was pasted with an address sent the tip to a domain that cannot exist

**Found by** a model-run test of addresses as people copy them.

**How it showed.** `ada@paper.com”` was saved for `ada@paper.xn--com-9o0a`, with exit code 0 and no question. So were `’`, `»`, `—`, `™` and adjoining Chinese text.

**Cause.** UTS 46 allows punctuation and symbols in a domain. The check for trailing punctuation knew only ASCII, and the check for typos compared Punycode.

**Fix.** Typed input is refused if its top-level domain has such a character. A confirmation is needed for a top-level domain or local part that mixes scripts, a leading
sign, and a capital outside ASCII, which the canonical form keeps. Typos are measured on the Unicode form.

**Set aside.** Refusing them in the canonical form, which would make a profile with such a request unreadable. Refusing symbols in every label, since some registries sell such names.

**Cost.** A real address with two scripts in its local part, or with such a capital, needs a confirmation, or `--yes` in a script.

**Tests.** `refusal_names_the_cause` in `qcf-protocol`, and `pasted_text_and_capitals_that_are_kept_get_a_hint` in `qcf-client`.
