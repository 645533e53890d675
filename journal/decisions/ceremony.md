# A key ceremony without a coordinator

The ceremony now only founds a network. [master-reshare.md](master-reshare.md) has the reshare that replaced its other use.

## Problem
Commonware's `feldman_desmedt` gives the dealer and the player, and leaves two things to its caller:
every player must finalize with the same dealer logs, and messages need a private, authenticated
channel. Its default also publishes the evaluation of each player that does not acknowledge. The
prototype measured 13 public shares with 13 players offline, which with 13 seized servers is 26 of 27.

## Agreeing on the logs
| Option | Verdict |
|---|---|
| Order the logs through consensus | No consensus exists at the founding, so it would need a second path. A bad ceremony could also disturb a serving network. Not built. |
| A coordinator picks 27 logs, and members echo its choice | Needs a view change when the coordinator is silent. Not built. |
| Fix the dealers in advance, and require all members to endorse one roster | Built. |

Refusing reveals already means that one silent player stops the ceremony. Tolerating a silent dealer
therefore buys no liveness, as long as dealers are players too. With that, nothing is left to agree on:
the dealers are the first 27 members that announce a share, and unanimity is the agreement.

The price: departing servers cannot deal even when they are alive, so 27 must continue, and replaced
servers plus lost shares may number only 13. Changing more takes two reshares.

Only 27 of 40 deal at the founding. My first plan was 40, but the engine's `select` keeps the first 27
logs and drops the others, so 13 more dealings would cost time and add no entropy.

The acknowledgement and log steps look redundant, because the endorsements would expose a dealer that
sent two polynomials. But they would not show who did it: every member would only see others endorse a
different roster. With logs, that dealer alone cannot produce one. The echo step does the same for a
member that announces two signing keys.

Unanimity has a cost that remains. A member that withholds its dealing or acknowledgement from one other
member is not identified: each names the other. Replacing both works 6 times within the limit of 13. To
remove that, dealings would be encrypted to each recipient and broadcast, with complaints that anyone can
check. That is another protocol, and was not built.

## Resuming
The engine suggests persisting every received dealing: 27 syncs a member, and more secrets to erase.
Instead a member syncs one seed, derives its signing key and polynomial from it, and each connection
replays the whole outbox. That works because no member leaves before all have endorsed.

Two holes in the first sketch, found on paper:
- Without stored dealings, a restarted member can acknowledge a second polynomial from a lying dealer.
  After enough restarts two fully endorsed rosters could exist. So the roster is stored with the keys,
  and a member never endorses another under that ceremony id.
- The seed determines the dealt polynomial, whose constant term is the dealer's old share in a reshare
  and a summand of the master secret at the founding. It is erased on completion and again at handover.

## The channel
`commonware-p2p` needs the Commonware runtime and peer-set tracking, and the ceremony must also run in a
plain command. TLS with raw public keys would add client authentication code for a second key format.
The SAKE handshake is four function calls on the same Ed25519 keys that sign acknowledgements. Its
timestamp is set to a constant, so a wrong clock cannot stop a ceremony.

The engine's `Output` has no constructor, and a reshare needs the previous one. Storing its encoding
would tie our key files to the engine's version, and new members would need it from someone. It is
rebuilt from the roster through its decoder instead; the reshare tests fail if that format changes.

## Measured
`qcf ceremony join`, one process a member on loopback, dev profile (dependencies fully optimized), on a
32-core AMD EPYC with a load average of 20 to 30 from other builds. From the first spawn to the last exit:

| Members | Cores | Wall time | CPU time in all |
|---|---|---|---|
| 40 | 32 | 0.79, 0.60, 0.80 s | 14 s |
| 40 | 2 (`taskset`) | 5.6, 6.6, 6.1 s | 11 to 13 s |
| 100 | 32 | 5.4 s (one run) | 147 s |

That is 0.3 s of CPU a member at 40, against the prototype's 0.2 s for the engine alone.
