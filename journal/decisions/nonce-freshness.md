# Freshness by nonce

**Problem.** A lying server can show a real but old checkpoint, and so hide a request. The phone's clock cannot be trusted to notice.

| Option | Calls for each fetch | Weakness |
|---|---|---|
| Compare agreed time with the phone's clock | 1 | Fails with a wrong clock, and is only as tight as its tolerance |
| Take the highest checkpoint of 27 servers | 27 | 135,000 calls a second in the storm |
| Have 27 servers sign the nonce | 27, with a signature each | The same, plus signing |
| Put the nonce in a block | 1 | Waits for a block: 350 to 500 ms at a 100 ms round trip |

**Choice.** The last; the other three were rejected on these counts, not built. A block that holds the nonce was made after the call began, so it descends from every block with an earlier receipt.

A block holds one Merkle root for each server, so 5,000 nonces a second add at most 1.3 kB to it. Each root covers all of that server's waiting nonces. A leader therefore needs only the latest root, and a nonce that was censored, or whose block got no certificate of its own, is simply in the next one.

The wait is hidden: logs only grow, so the client downloads and decrypts under any server's latest checkpoint meanwhile, and needs no consistency proof between the two checkpoints.

Reads now also take a quorum's signature on a batch of nonces, which waits for no leader: see `attested-freshness.md`.
