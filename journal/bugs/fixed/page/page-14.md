# page-14: the search missed words

**Found by** a model-run test of the local page in Chromium.

**How it showed.** `ΦΟΡΟΥΣ` missed φόρους, `kobenhavn` København and `mayor's` mayor’s. `´` alone listed every message.

**Cause.** That of [client-3](../client/client-3.md). Typographic quotes and dashes were also compared as they are.

**Fix.** The same. Quotes and dashes become ASCII, and so does `´` after a letter.

**Cost.** None of its own.

**Test.** The tables in `profile/triage/search.rs`.
