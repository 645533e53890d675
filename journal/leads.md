# Leads

Suspicions from model-run tests and readings that nobody has tried yet. Some date from earlier releases, and may no longer apply. A lead that proves to be a bug gets a file in `bugs/`. [Checked leads](measurements/checked-leads.md) has the results of the others.

## From reading only

| Lead | What is known |
|---|---|
| IMAP: other responses that imap-proto cannot parse (mail-10: a keyword with `%`, no IMAP4rev1) | Not tried, and unchanged |
| The STARTTLS certificate is read only at the start | Not run, and unchanged: registration.md says to restart after a renewal |
| A one-email proof below 32 kbit/s that needs attestations, or that arrives before the first polls | Not run on real processes. It still downloads several copies, and may time out. No promise covers that rate |
| A third draw for a steering relay on a starved host | Only read. An operation returns to a relay if no other connects in 3 s and five round trips, as transport.md says. The test can fail if its process stalls for that long |
| after the last resort, an adopted finalize vote keeps the server from nullifying that view | Only read. It needs over f faults, a lost journal, and a notarization that no running peer has. The server is then right not to contradict its vote. Adopted and held votes are only in memory, so restarting the peers that show the vote, and then the server, would end it |
| an index rebuild after `deleted-before-N` needs a peer | True, by reading, and in core-5. To stop a network it takes a full disk and a damaged replay index on every server. Not tried |
| A user quota on a disk that holds both directories | Not tried. `statvfs` does not show one, so by reading the vote journal can fail before the expired periods are deleted (server-3). The server exits with the cause |
| Other channels that could mask a storage error as in ops-4 | Only read: the block writer ignores a closed channel |
| With 4 servers, `list_hop_order` does not rotate between slots of one batch, so the same two servers author every hop for 64 slots | Computed, and seen in the exports of 8 of 8 batches. It also narrows what tests on 4 servers cover. Adding `slot` to the rotation when `2 * threshold % server_count == 0` would fix it, and shift every seeded test |

## Seen once, or read

- `a_lag_report_during_its_turn_saves_no_combiner_from_its_penalty` allows two stalled batches of 24, although one batch in 16 ends a penalty. It had three after a change that only added a metered hash, so any change of the simulation's timing may fail it.
- With relays at 1 Mbit/s under 50 sends and 50 fetches a second, 18 of 20 `qcf send` were refused while reads continued. M14 allows that.
- The network stalled in one of 28 runs in which all old servers died just after a handover to a larger roster. That is beyond the old roster's fault limit.
- A proof of 200 kB with 40 servers at 32 kbit/s was not run to its end, nor one with 13 lying intakes.
- Beside two watches on a disk with syncs of 800 ms, one command took 95 s.
- A server's resident memory grew by 2 to 4.6 MB over 8,500 blocks of sends and registrations. A power loss can leave `.qcf-*` files in the key directory.
- In one of two runs with 16 servers on an overloaded host, reads stayed slow for 25 s after a partition of 4 s.
- At 16 kbit/s, half the promised rate, a proof of 200 kB failed once with the fix of reload-2 and registered once without it.
- A running `qcf watch` does not reload a replaced network file.
- With overloaded relays, the health summary and a watch may still blame the device.
- `ceremony join` refuses a founding that only 0.2.0 accepts. `relay --init` prints the key of a damaged file. A lost `network_file` is not restored from a damaged `keys/network.toml`.
- 1 of 70 exports beside a slowed 0.2.0 server wrote the previous epoch after the fix of signer-5. That server was probably behind.
- The draft of a reply to a request of over 30 days is still offered for sending. A wipe in the last second of `qcf register`'s wait can still get the advice to repeat it.
- A `server init` that fails after it has created the operator key does not warn of the new key. `--add` with every desk removed can be refused with "list fewer desks".
- A relay at `max_connections` gets the advice to check the connection. A relay ignores its state file after one failed `stat`.
- At epoch 0 without `network_file`, `server check` says "no share yet". On btrfs on an overloaded host, recovery from a full disk and a power loss took 34 s.

## Notes and accepted sends

A model-run test of the command line, the page and the bindings saw these. None has a test.

- English that is dense with names and figures takes two records from about 340 characters.

## From the attempts to break the fixes of the queue, syncs, revocation and slow links

| Lead | What is known |
|---|---|
| A joining server repeats its dealings at each height, which may fill a slow link | By reading |
| With 2 Mbit/s in both directions and a round trip of 80 ms, 3 of 17 slices were appended after 260 s | Seen once |
| A relay's pings may measure a sync's work window; a relay may swallow only uploads; a liar may claim a manifest's end one part off | By reading |
| A lying server may recognize the first read of a replaced mailbox by its start time | By reading |
| A relay that delays the shared download of revocations may link a watch's mailboxes | By reading |
| `release_held_pages` moves up to 1 GiB in one transaction, and each new list of revocations scans all requests in one | By reading. Either may exceed a time budget |
| A sync that lacks 19 kB of revocations used 105 kB more at 32 kbit/s | Seen once |
| Queueing a note in a copied profile replaces its random mailbox before the first sync, and an idle copy's is replaced after it | Seen once. By reading, their sizes can differ in a period's last hour |
| A refused direct send in a copied profile replaces the warning that the original may have sent the note | By reading |
| A full command channel or a damaged page fails only a note, and not padding | By reading. [speed-301](bugs/fixed/server/speed-301.md) was such a case |
| A liar may send different lag reports to different peers, so that honest authors get penalties | By reading. No mode of the lab does that |
| 6 to 28% of the uploads of syncs were unconfirmed, some without a fault | Seen at a load of 20 to 110 on 8 cores, and not repeated on a quiet host |
| A proxy that answers 407 for one relay fails that fetch, and then keeps a running process from every relay for 30 s | The first was seen |
| A profile of the unreleased commit 16bdc803 reads as damaged if it has a queued follow-up from before a deletion, or a note that a direct send has superseded | Seen. Both rows were new in that profile version, and have changed without a migration |
