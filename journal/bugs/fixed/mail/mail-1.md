# mail-1: a crafted From gave a user a colleague's keys

**Found by.** A model-run test of registration and mail on cf182ff.

**How it showed.** Eve sent the proof from her own account with `From: Eve (=?utf-8?q?) <eve@news.example> ((?=) <ada@news.example>)`, which
is valid and names only her. She got Ada's keys. `eve.(x)ada@news.example` did the same, and so did such a `To`.

**Cause.** mail-parser reads an encoded word across comments and angle brackets, and drops text before a comment. The guard asked only that
the address occurred somewhere in the header.

**Fix.** `dkim/mailbox_list.rs` reads `From`, `To`, `Cc`, `Bcc`, `Sender` and `Reply-To` with one small grammar. No `@`, `<` or `>` may
stand outside an address, before or after decoding, so another parser has no other address to find. `Address::from_header` refuses a domain
that only IDNA mapping turns into the listed one.

**Other options and wrong guesses.** A full RFC 5322 parser would read the header correctly, but the provider's parser decides who may send
it, and that one is unknown. Comparing two libraries would cover only the mistakes that they do not share.

**Cost.** A display name that holds another address, a nested comment and a group now need the challenge proof. A Latin-1 name, `Precedence:
normal` and `Auto-Submitted: no (comment)` are now accepted.

**Test.** `qcf-mail/tests/mail/dkim/address_headers.rs`.
