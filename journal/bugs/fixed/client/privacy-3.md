# privacy-3: a pasted codename reached the shell

**Found by** a model-run test of what the client leaks.

**How it showed.** The prompt read the first of ten lines. The shell ran the other nine, and wrote them to its history.

**Cause.** The prompt read one line, and nothing discarded the rest.

**Fix.** `paste.rs` reads without echo until there are ten words or an empty line, and nothing has followed for 0.3 s. Any command that fails after a prompt for a codename, passphrase or address first discards input until the terminal has been silent for 1 s.

**Set aside, and wrong guesses.** Calling `rpassword` for each line turns the echo on between lines, and drops tabs, which joins words. `tcflush` discards only what has arrived. The terminal's own line editing hides a last line without a line feed.

**Cost.** A failure after a prompt takes 1 s longer, and drops commands that were typed ahead. Ctrl-C at the codename prompt exits with 2.

**Test.** `terminal::codename_on_several_lines_restores_and_no_word_reaches_the_shell`.
