# Restored servers and damaged votes

## Problem

Of 4 servers, one was restored from a disk image, one was faulty, and one had been cut off since the image was taken.
Those three answered each other, saw no progress, and lifted their fences by the stall rule. The chain forked below
11 receipts. The docs called such a server faulty only if it was restored *during an outage*, but a partition looks
like an outage from inside.

The rule cannot be repaired by asking more peers. A lost vote is held by f honest peers at worst, and the network must
resume without f of its servers. So an intact server after a power loss and a restored one can see the same messages.

## Options

| Option | Verdict |
|---|---|
| Always wait for the nonce | A power loss everywhere then never ends |
| Wait longer, or for all peers up to a timeout | The partition only has to last longer, and every outage pays the wait |
| Detect the restore from inode numbers or birth times | Misses disk images, which are the case that matters. It takes every copied directory for a restore, so a moved network would deadlock. |
| Compare the clock with the journal's age | A long outage looks the same |
| A counter in a TPM | Right, but a virtual TPM is restored with its machine |
| **The operator marks the restore** | Chosen. The operator is the only party who knows. |

A server also marks itself when it sees a vote that its journal lacks ([bug-known-11.md](../bugs/fixed/server/known-11.md)).

The mark is a file and not an option of `run`, since the service manager restarts the process without options. The
first design deleted it once the nonce was final. That was wrong: after another crash, the stall rule would allow
every view above a checkpoint that the power loss had set back. The file now keeps the first safe view instead.

## A page without its last sector

The checksums of a journal page are in its last sector. Zeros there were taken for a torn first write, so the engine
dropped the page and voted again. Recording the view as lost would be safe, but a real torn write looks the same, and
after a power loss one silent server among 27 stops the network. So the entries are decoded, and get a new checksum if
they are whole. A vote that was never sent is then kept, which is harmless. A flipped bit in the same page would go
unnoticed; it cannot remove a vote, because a changed size or tag no longer decodes.
