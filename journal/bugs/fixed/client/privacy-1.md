# privacy-1: a note imitated a verified sender on a terminal

**Found by** a model-run test of what the client leaks.

**How it showed.** Twenty tabs moved the cursor to the margin, so that the next text wrapped to column 0, without the prefix.

**Cause.** `quote_text` put the prefix only after a line feed.

**Fix.** It expands tabs and wraps the note itself, at the width of the process's terminal or of standard output, and at 80 columns at most. A character beyond ASCII counts as two columns.

**Set aside, and wrong guesses.** A table of widths is not enough, since terminals disagree on ambiguous, combining and new characters. The width of standard output alone would miss a pager.

**Cost.** Text output breaks a long note into rows, also in a pipe, and Cyrillic or Greek rows are half as long. `--json` is unchanged. A terminal that is narrowed below 80 columns afterwards wraps earlier output by itself.

**Test.** `terminal::every_row_of_a_note_is_quoted_at_any_width`, on a pseudoterminal.
