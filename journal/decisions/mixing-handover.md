# Mixing keys across a change of the roster

## The problem

The first version applied a change of the roster only while no batch was unfinished, and then dropped every key. An envelope may wait in a slot 100 minutes ahead, so one
envelope every 100 minutes kept the roster forever, and a faulty server could send it. A change that did apply ended the keys of the open slots, so envelopes on their way were refused.

Two facts bound the options. A ceremony needs 27 members that continue, and 13 of those may lie. A key is only guaranteed 14 honest holders, and 13 of those may leave.

## Options

Only the last was built. The figures are computed, for default slots.

| Option | Delay of the change | Senders | Problem |
|---|---|---|---|
| Close all batches early, and drain | A batch's mixing time: many minutes at the peak rate | Refused meanwhile | The records of a later slot cannot be appended yet: their period may not exist, and manifests are in slot order |
| Stop announcing slots, and drain | 100 minutes | Refused for up to 100 minutes | |
| The continuing holders finish the old batches | None | Unaffected | One honest share may remain |
| The departing servers finish them | None | Unaffected | They must run for two more hours, as decryptors outside the roster. Today they may stop at once, and a local cluster gives their addresses to the new ones. |
| A key among the continuing servers, from the next free slot | 100 minutes | Unaffected | All 27 must hold it, so one silent server blocks it |
| A key of the new roster, from the next free slot | 100 minutes | Unaffected | If the change is then withdrawn, accepted envelopes have a key that the roster lacks |
| Post dealings before the handover, and complain after it | Seconds | Unaffected | It needs 27 dealings in reserve, and only 14 holders are sure to deal. A power loss in between loses every key. |
| **Reshare each key in use before the handover** | One DKG for each key, of which there are two or three | Unaffected | New members must post statements before they are members |

A reshare is the existing DKG with two changes: a dealer's constant terms are its shares, which anyone checks against the key's commitments, and the sum becomes an interpolation. Complaints,
timeouts and readiness are shared. It needs 14 holders of the old roster and 27 members of the new one, so neither roster's faulty servers can stop it.

## Decisions

**What starts it.** A pending roster that holds shares can decrypt with f + 1 of its members, so it must not get them earlier than it could have taken over. The request is therefore the whole
change, with its fresh readiness statements. Starting at the operators' consent would have hidden the delay, but days can pass between consent and submission, and a roster that is
withdrawn because its new servers proved hostile would have held every key of those days.

**Withdrawal needs no message.** The old shares stay in use until the handover's block, so a pending handover can simply expire. A new key follows at once, as it does after a handover, because servers outside the roster hold shares.

**Hops start again.** Authors are indexes, which a change renumbers. A larger roster needs more hops, and the attesters that hold an output may all leave. Keeping the hops would have needed three rules. Starting again
costs one batch's mixing time for each change, and was already tested.

**Shares have their own number.** Envelopes' proofs and the cover name the key's number, so it stays. The files are named by the DKG that dealt them, and both sets exist side by side until the handover.

**A smaller roster has a smaller threshold** from its reshare on. Keeping 14 of 27 would need 22 holders for liveness, which gives the 8 faulty ones a veto, and protects nothing: 13 of 27 can fork the ledger.

## Repairs

The same reshare, to the current roster, answers a server's report that it lacks shares. Starting a new key would not do: that applies 100 minutes later, and the accepted envelopes keep the old one.
Without repairs, faults add up over a key's life of nearly three hours. With them only those within one repair count.

With 27 holders of whom 13 lie, the 14 honest ones are all needed. A restart loses nothing, because shares are synced before `Ready`. If one of the 14 is wiped, that is a 14th fault, and the liars can strand the batch.
No rule can demand more than 27 holders without giving 13 silent servers a veto. What can be done is to shorten that state: each of the 13 absent servers requests a repair as soon as it is back.

A repair applies only between two decryptions. Voters cache the verdict on a slice's shares, so a change of the commitments in the middle of one would make them disagree.

## Other changes

A change of the slot length, cover or difficulty applies from the first slot that is not open, and a layout from the first period without an open slot. A batch stores its slot's terms.
So none of them touches an open batch or an announced key.

## Abandoning a key

| Option | Verdict |
|---|---|
| The ledger drops a batch after a timeout | No. An outage of its holders would lose accepted sends that a returning server could have delivered. |
| A new kind of signed document | It would repeat the proposing, inspecting, approving and submitting of a change |
| A list of batches in the change | The list is out of date before 27 operators have approved it |
| **A parameter, the lowest key number in use** | Built. It has its own version, so no existing network id or vector changed. |

Senders needed no new proof. A finished batch's manifest already proves which records it appended, so an abandoned batch only has to finish in its turn. Removing it at once would have let a later batch of its slot reuse its id.

## What went wrong

The first tests of a larger roster timed out. The simulated operators kept the old master polynomial, whose length is the quorum, so no simulation had ever changed the roster's size.
