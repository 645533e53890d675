# admin-6: an edited layout made every fetch fail

**Found by** a model-run test of the operator's tools. With a `first_period` of 2^31, sends were saved, no fetch verified, and every server was `invalid`.

**Cause.** The top bit of a period marks a notice archive, and nothing bounded a layout's period. A date given as `--from-period` also held one of the four layouts for good.

**Fix.** Foundings and proposals bound it: below 2^31, and for a later layout to 120 periods after the proposal's expiry. They also refuse a DKIM domain with a space or control character, which could add lines to `change inspect`.

**Cost.** None measured or expected.

**Test.** `edited_layout_period_or_domain_is_refused`.
