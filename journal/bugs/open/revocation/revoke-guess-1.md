# revoke-guess-1: a revocation shows anyone who guesses the address that it is registered

**Found by** a model's review, by reading. Everything below is reasoning and computation. Nothing was built or measured.

**What happens.** An entry of the public list is 12 bytes of a hash of the address, with the minute of the claim. Only someone who has proved the address can add one, so a match shows that it is registered. The brief forbids that.
A thief with the address's mail can cause it too. The block also holds a hash of the domain, which takes no guess of the address.

## Why the present design has no fix

1. A sender computes the recipient's identity from the address and public data alone. So can a tester, before and after any block.
2. P12 requires that a revocation changes that identity, since the revoked device has the keys of the old one.
3. A device gets its keys for six periods ahead, and no further key without a new proof by mail. So the identity of a registered address that has not revoked must stay, or its devices are cut off.

A tester therefore sees the identity change, however the list is encoded. That is harmless only if the identities of unregistered addresses change about as often. By 3, whoever changes them must know that they are unregistered, which is the directory that qcf must not have.

| Option | Why not |
|---|---|
| Decoy entries with random tags | They match no address that anyone guesses. |
| Decoy entries for real addresses | Servers cannot tell which are unregistered, so a decoy can cut off an owner, and 13 servers could revoke anyone. And 4,096 decoys cover 0.04% of 10 million plausible addresses. |
| Decoys that leave the identity as it is | The tester compares identities, and not entries. |
| A short tag, so that an entry matches many addresses | It cuts off every registered one of them, and anyone revokes a victim through an address of his own with her tag. |
| The same, with a public offset to the identity and its key for the others | That key is not bound to an address. The thief gets it by registering another address with that tag. |
| A salted or slow hash, a filter, private information retrieval, an oblivious PRF | The tester does whatever a sender does, at the cost of one send. |
| An entry for every registration | It hides who has revoked, and makes every registered address testable. |
| Encrypt to the old and the new identity | The thief reads on. |

The hash of the domain is not needed for an unlisted address, and could be left out by a new format of the token and the transaction. That would not end the test of an address.

## A design that would fix it

It gives up 3: generations belong to mailboxes, and devices renew their keys without mail.

- A revocation raises the generation of the address's **mailbox**, so the identities of all its addresses change, registered or not. Servers add cover revocations for random mailboxes, as they do for notices. A tester learns only what a notice shows today.
- Its entry has a **private tag**: the hash of the address's key for a reserved identity. Only someone who has proved the address can compute it, and a server can verify that key when it is shown one.
- A device that sees a new generation shows the servers its ownership certificate and that key. A server gives its share unless the list has that tag with a later claim.

| Cost | Figure |
|---|---|
| Each revocation, cover included, makes every device of the mailbox get new keys | 977 users, each with 27 shares or more. At the 130 registrations a second that servers sustain beside faults, that is up to 7.5 s of the network's capacity, for 8 core-seconds of an attacker's work. |
| A phone gets the keys of each generation that it has missed, before it can read | One more step at 27 servers in a fetch, also in a storm of 300,000 phones. Without a quorum it cannot open the newer records. |
| Each renewal shows the address to the servers | A Byzantine server that revokes an address of its own in a mailbox learns that mailbox's members, and when each is online. So **this is a worse leak, unless shares are issued blindly.** |
| Blind issuance | A zero-knowledge proof that a blinded point is the hash of a certified address whose tag is not listed. That is a new proof system over hash-to-curve, which each of 40 servers verifies. |
| Formats | New identities, entries, certificates and backups. Existing entries stay testable for whoever has copied them, and existing devices must register again. |

Two other designs avoid the renewals, and replace more. In revocable identity-based encryption, senders encrypt to the address and the slot, and the servers publish key updates for the devices that are not revoked.
That needs another scheme with larger records, and agreed state for each device. Or the servers compute the sender's encapsulation jointly, from a secret-shared address, which is a multi-party computation for each of 500 sends a second.

**Test.** `the_list_does_not_tell_a_revoked_address_from_an_unregistered_one` in `qcf-protocol` is expected to fail.
