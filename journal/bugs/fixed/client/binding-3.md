# binding-3: pasted text still got a receipt beside a numeric address, or after an ideographic full stop

**Found by** a model-run test of the fix for [phone-7](phone-7.md).

**How it showed.** `请联系123456@qq.com`, `«иван@почта.рф`, `ada@paper.com。谢谢`, `ada@paper.de²` and five more forms were sent without a question. The error for a draft with an invalid address named its cause twice.

**Cause.** Digits belong to every script, the check of a leading sign knew only ASCII, and UTS 46 maps `。` to a dot and `²` to a digit.

**Fix.** These need a confirmation too: any leading sign but `+` and `_`, a local part of another script at an ASCII domain, a sign in any label, a digit in the top-level domain, and a top-level domain outside ASCII after a whole ASCII domain.

**Cost.** So do real addresses such as `иван@gmail.com`.

**Test.** `pasted_text_and_capitals_that_are_kept_get_a_hint` in `qcf-client` has these forms.
