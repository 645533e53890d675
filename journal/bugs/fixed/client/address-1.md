# address-1: impossible addresses of large providers got no hint

**Found by** a model-run test.

**How it showed.** `gmail.de`, `gmial.con` and `ada_l@gmail.com` were sent to without a question, and got a receipt. `qcf register` gave no hint at all.

**Cause.** The check knew only domains that are one edit from a listed one.

**Fix.** `address_hint/providers.rs` knows which providers have mail only under their listed domains, which have countries' domains too, and which local parts they allow. A registration asks too, before any server sees the address.

**Not chosen.** A lookup of the MX record would be exact, and would show the recipient's domain on the wire.

**Cost.** The providers' rules are a model's knowledge, and can change. So a hint is a question, never a refusal.

**Tests.** `registration_of_an_unlikely_address_needs_a_confirmation` in `qcf`'s end-to-end tests was seen failing without the fix. `send/address_hint.rs` has the cases.

A second model-run test found that `gmal.fr`, `yahoo.con.br` and `gmailcom.com` got no hint, which they now do. It also found a needless one for a Cyrillic label with only Latin-looking letters, as under `.рус`. No ASCII address ends in such a top-level domain, so only a part that mixes scripts gets a hint there.
