# register-301: one server's claim of overload hid the page's forms for codes

**Found by** a model's reading. After `NoQuorum`, one `Overloaded` made the stored attempt count as one for which no codes were mailed. The page then had no field for them, and its Continue could switch to the one-email proof.
A real overload did the same.

**Cause.** One flag said both that the user awaits codes and that the next call need not ask for them, and any one claim reset it.

**Fix.** Only more than f claims reset it. Whether an attempt takes codes no longer depends on it alone: the first server that accepts the request gets an empty entry among the stored codes, and nothing removes that. No format changes.

**Cost.** One more write of the attempt. If a quorum has accepted the request and up to f others refused it as overloaded, those are asked again only by `--resend` or its button.

**Tests.** `one_claim_of_overload_beside_a_lost_quorum_changes_nothing_for_the_next_call` and `call_after_an_overload_asks_for_the_missing_mails`.
