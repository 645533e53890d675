# The sender's side of mixing by the servers

## The problem

The servers accept an envelope and later publish a manifest ([docs/reference/mixing.md](../../docs/reference/mixing.md)). The client has to turn that into the outcomes that
it has always had: saved with a receipt that anyone can check, refused only with a proof, and otherwise unknown. It must never name its mailbox. Figures are
computed unless they say otherwise.

## What a receipt proves

The plan was a receipt of a checkpoint and one manifest entry. That entry has 4 bytes of the record's id. A forger takes any entry, and varies a record
until its id has those bytes: 2^32 hashes, or minutes on one machine. The result verifies as a record that no server ever held. Receipts of 0.3 cannot be forged.

| Option | Cost | Problem |
|---|---|---|
| Say so in the docs | None | A weaker promise |
| A fingerprint of 16 bytes | A manifest of 375 kB in place of 164 on a quiet day, and 1.9 MB in place of 820 kB at the peak, for every sender | The download |
| Drop the mailbox, which the id covers, for 6 bytes | None | 2^48 hashes for a given position, and far fewer for any position |
| A Merkle root of the full ids in each part | 32 bytes a part | The sender lacks the other ids, and asking for her path names her entry |
| Read the mailbox for the file | None | It names the mailbox, and `receipt export` uses no network |
| **Open the envelope: the acceptance, the key and r** | The file has 3,178 bytes with 4 servers (measured) | It shows when the envelope was uploaded |

My first version of the opening also carried the terms' checkpoint, to prove the key. It is not needed: the row's Schnorr proof hashes the key, the voters
verified that proof, and it is in the stored envelope. The expiry is not in the row, and a forger has 2^32 of them to try, so the verifier takes it from the slot.

`SealingSecret` cannot be stored, so that no r seals two rows. The profile holds r as a `RowOpening`, which has no method that seals. The profile has the record
and the envelope anyway, so r tells whoever seizes it nothing more.

A sender who lost the acceptance and stayed offline for over 80 minutes has no envelope to open. Her own match is still good evidence, since nobody could aim at a record that
they had not seen. So her entry is saved, a file is refused, and a search that she asks for by id gets a receipt from the log.

`Receipt::get_proof` returns a `SavedProof` with the same `checkpoint`, `log`, `position` and `record` fields as before. An enum at the top would have changed about 40 uses.

## Refusals

A search of the mailbox refuses a record that is absent after its expiry. That is false here, because the servers append a batch after any outage. So a search
skips an entry that waits for its manifest. One case is left: an entry whose fingerprint was ambiguous (1 in 10^8) is searched like any final one, and if its batch was
also appended over an hour late, behind a later record, the search stops early and refuses it.

f + 1 servers that say "expired" only end the upload's retries. The outcome always comes from the manifests.

## The choice of the slot

An envelope that has left and misses its slot is refused, and the user must send again. The client could seal a new record by itself once it has the proof. But then whoever delays her
upload gets a second send to watch, in a slot of his choice. So the lead errs on the long side: 3 s, which covers three hedge rounds or a leader's crash, and up to 24 s with long slots. It adds
as much to the mean delivery. On a local cluster of 4 servers (debug build, one run), a send was accepted after 0.7 s and saved after 5.2 s.

The work comes before the choice of the slot, so the client no longer estimates its speed. The time to the upload is still rounded up to a power of two, because the public work shows its number of
evaluations. That adds 44% to the work's duration on average. An app that does the work while the user types could drop both.

## Reading a manifest

One hedged call for the range and the download would send up to 820 kB from two servers or more at once. So a small hedged call finds the range, and one server at a time sends it, from a
shared cursor. Each chunk is checked against the claimed range as it arrives, so a liar cannot make the client read beyond the true manifest. A server's "unfinished" counts only under a checkpoint
of the last 10 s. Otherwise a fast liar with an old state would win over half of all polls.

## Tests

`simulation/real_clients/sends` runs the real client against real replicas. With four checks removed in one build (the range's neighbours, the opened
record, the checkpoint's age, and the search's skip), five tests failed. A sixth found a real defect: a call that repeated an upload collected with the state from before it, and so stored a receipt
without the acceptance that it had just got.

I also ran the existing end-to-end tests of the commands, codenames, links, page (without Chromium) and Python bindings once on clusters whose servers mix. Of 32, two failed, on the old wording of Accepted.

On 40 local servers (debug build, 1 s slots, a load of about 50 on 32 cores), eight sends were saved after 6.8 to 9.4 s, and three with 13 servers killed after 6.3 to 7.8 s. With 14 killed, one was refused
after 12.0 s. Each received 71 to 135 kB, nearly all of it polls every 250 ms, which long slots do not have.

## Not done

[done-at-accepted.md](done-at-accepted.md) has the later work on backups, the time to the upload, and slow links.

- A change of the roster ends the keys of the open slots. A send whose terms precede it retries until its slot ends, and is then refused.
