# search-1: a search missed the spellings of other keyboards

**Found by** a model-run test.

**How it showed.** كريم from an Arabic keyboard did not find کریم from a Persian one, although both look the same. The same held for `1403` and ۱۴۰۳, for Malayalam chillus in their two encodings, and for Hindi with and without a nukta.

**Cause.** The search relied on NFKD, which keeps these apart by design.

**Fix.** `triage/spelling.rs` gives each variant one spelling, in the note and in the search word. Digits of every script come from Unicode's general category. An Indic vowel that is typed in two parts follows from the common layout of those blocks. The remaining letters are a table of about 30. A word with a non-joiner also matches with a space in its place.

| Source of the data | Why not |
|---|---|
| The confusables of UTS 39, which the client already links | Its pairs within the Indic and Thai blocks were listed. It has the two-part vowels of some scripts, but also equates different letters, such as Thai ด and ค, or Tamil ர and ஈ. `delete --search` would then remove other words |
| ICU collation at primary strength | Not tried. ICU4X has no substring search, and the rules depend on a language that a note does not state |
| Unicode's `DoNotEmit.txt` | `icu_properties` does not have it, and it does not cover the Arabic and Persian letters |

**Cost.** A few pairs of different words now match: على and علي, राज and राज़. A word that is typed without any break does not find it written with a space.

**Tests.** `spellings_that_keyboards_of_one_script_produce_match` in `qcf-client` was seen failing without the fix. Its word pairs are a model's; no native speaker has checked them.

A second model-run test found four more, which the same table and test now cover: Urdu ئے against ۓ, مسئول against مسؤول, Khmer subscripts in another order, and a Hindi visarga that is typed as a colon.
