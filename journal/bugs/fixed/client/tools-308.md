# tools-308: a note arrived twice if its address was not typed in canonical form

**Found by** a model-run test of the bindings. A note that was queued for `Ada@news.example` stayed queued after a saved `send` with the same string. One text that was queued under two spellings also arrived twice.

**Cause.** `Draft::has_same_text` compared addresses as typed. Every caller made them canonical first, except `queue_draft` and `send_draft`.

**Fix.** That function compares the parsed addresses, which covers every caller and the drafts that are stored already. A draft keeps the spelling that was typed.

**Cost.** Two addresses are parsed when the notes are equal and the addresses differ. **Test.** `note_arrives_once_however_its_address_is_spelled`.
