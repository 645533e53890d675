# prompt-1: erased text was delivered from a terminal without IUTF8

**Found by** a model-run test on a pseudoterminal.

**How it showed.** A source typed `Иванов`, erased it with six Backspaces and typed another word. The screen showed only that word, and the recipient got `Ива` before it. Correcting a single letter left invalid UTF-8, and the note was lost.

**Cause.** The note, address and confirmation prompts left editing to the kernel, which erases one byte unless `IUTF8` is set. SSH clients and serial consoles often do not set it. The passphrase prompt used `rpassword`, and the codename prompt a third editor of its own.

**Fix.** `qcf/src/prompt.rs` is the only code that prompts. One `rustyline` editor serves the whole process, so input that is typed ahead reaches the next prompt. It erases a grapheme at a time, and the arrows, Home, End and Delete work, across the lines of a note too. Its history file is not compiled in, and Ctrl-Y is off, since it would paste an erased passphrase into a later prompt. A byte that is not UTF-8 gives a warning and keeps the note.
`rustyline` does not edit if `TERM` is `dumb`, `emacs` or `cons25`: it then reads standard input with echo, even for a passphrase. There, and for the stream of `register --paste`, the kernel edits, with `IUTF8` set for the duration.

| Option | Why not |
|---|---|
| Only set `IUTF8` | Arrows and Delete would still put their bytes in the note, and a wide character stays half on the screen |
| `reedline` | Not tried. It asks the terminal for the cursor's position, which a script on a pseudoterminal does not answer |
| `rustyline` for visible text, and the old editors for secrets | Three editors, and input that one has read ahead would skip the next prompt: a passphrase could end up in a note |

**What failed.** A binding that returned `Cmd::SelfInsert` repeated the last inserted text, so a codename on several lines was garbled; it now returns `Cmd::Insert`.

**Cost.** `rustyline` does not overwrite its buffers, so a typed secret may stay in freed memory until the command ends. Core dumps are off. It draws a secret as spaces with a hidden cursor, so a raw recording of the terminal shows the secret's length. A Ctrl-D that is typed before the note's prompt appears must be repeated.

**Tests.** `prompts.rs` in `qcf`'s end-to-end tests. Those of the note and of the passphrase were seen failing without the fix.
