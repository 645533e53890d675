# prompt-2: editing keys' bytes and invisible watermarks were sent without a question

**Found by** a model-run test on a pseudoterminal.

**How it showed.** A note with Home and Delete sequences, Ctrl-H, zero-width characters or tag characters was delivered as it was. The source believed that she had erased her name, or did not know that the text that she had copied carried a reader's number.

**Cause.** Nothing looked at a note's characters before a send.

**Fix.** [The line editor](prompt-1.md) now carries out editing keys. For every other way in which a note arrives, `find_hidden_characters` counts the characters that are control, format, default-ignorable or private-use, or are typesetting spaces, by the Unicode data of `icu_properties`. One passes only where it has a function: a single joiner beside a letter that joins or in an emoji, a direction mark in a note with right-to-left letters, a zero-width space beside a script without word spaces, one variation selector after its base, and the three recommended flag sequences. The command line and the page ask; apps call `find_note_hint`.

| Option | Why not |
|---|---|
| Strip them silently | After a Backspace byte, the "erased" name would then be delivered as plain text |
| Ask for every format character | Each Persian note and many emoji would ask, and people would learn to say yes |

**Cost.** A script that sends such a note needs `--yes`. A watermark made of the characters that pass, of look-alike letters or of wording is not found.

**Tests.** `note_with_hidden_characters_needs_a_confirmation` in `qcf`'s end-to-end tests was seen failing without the fix. `explanation/hidden_characters.rs` has the cases.
