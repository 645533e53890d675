# Notes of several records

**Problem.** A note that does not fit in one record must arrive as one message, although its records are mixed in different slots, may lie in two periods, and reach a phone in different fetches. These options were compared on paper.

| Question | Options | Choice |
|---|---|---|
| Which part is the request | The first; the last | The last. Its receipt, its reply window and its signature then cover the whole note. The usual loss is that of the oldest period, which leaves a note that can still be answered. |
| How later parts are encrypted | Under a key from the first; each like a whole record | Each like a whole record. A key that depends on a decryption would make a fetch try pages again, for a time that depends on what it has received. |
| What ties them | A shared random id; the records' ids; a keyed hash of each record | The keyed hash. Another holder of the recipient's key could add a part under a shared id to a signed note. Record ids are public, so a stranger could claim a source's first part, and get the reporter's reply to it. |
| Which parts a part names | The previous one; all earlier ones | All, for 96 bytes of 1,024 instead of 48. A chain would fall into two messages if its middle were lost. |
| Compression | One stream; one for each part | One for each, so that the rest is readable if one is lost. |
| When a part is missing | After a fixed wait; when its period closes; when the mailbox's checked time passes the last slot's expiry | The last. A fixed wait ends during an outage, and a period lasts 30 days. The checked time does not pass an unfinished batch. |
| How a gap is shown | A field of the message; a line in its text | The line, which every app shows without a change. A sender can type it too, which misleads nobody but about her own note. |
| A bound on waiting parts | A cap that evicts; none beyond one row for each record | No cap: a flood could break up real notes with it. A row is no larger than about one message, and becomes a message or is erased within hours. |

A used part leaves a row without text until its note's deadline. Otherwise a repeat of its record would come back as a note with a missing end. For the same reason a last part that is already in the inbox, or was deleted, still takes its earlier parts: a restore reads the reply mailbox again from its start.

**Limit.** A device that holds the recipient's key can compute links. It can make the parts of an anonymous note appear in a note of its own, as it could by copying their text, and the real note then shows them as missing. It cannot change what a signed note says.

A backup stays one record, with as much of the note as fits. A backup of the whole note would take up to five more, in a mailbox that a watcher can count as well.

## A flood of first parts

An encrypted profile fetched 10,000 records, once, in a development build on a busy machine.

| Records | Fetch | File | A fetch with nothing new |
|---|---|---|---|
| Whole notes of 300 random characters | 6.8 s | 6.0 MB | 0.07 to 0.15 s |
| First parts | 6.7 s | 5.8 MB | 0.2 s |

Six hours later one fetch of 0.5 s made 10,000 messages of the parts. The file then had 10.9 MB, and 6.2 MB after the next fetch had released its free pages.
