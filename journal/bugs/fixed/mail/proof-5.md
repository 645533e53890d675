# proof-5: codes in base64 were missed at three of four line widths

**Found by.** A model's review of the fix of [mail-7](mail-7.md).

**How it showed.** Quoted or concatenated mails gave no code if their base64 lines had, for example, 70 or 78 digits.

**Cause.** Each line was decoded by itself, which works only if it holds whole groups of four digits.

**Fix.** A run of lines is joined, and decoded at each alignment at which one of its lines begins.

**Other options and wrong guesses.** Decoding only from the run's start fails after a line of one word, which is valid base64 too.

**Cost.** Such a run is scanned up to four times.

**Test.** `codes_in_base64_are_found_at_every_line_width`.
