# test-5: the docs contradicted each other

**Found by** a model's review of the docs of cf182ff.

**Cause.** A fact stood on several pages, and a change rewrote only some of them.

| Subject | The true statement | Where it stands | What was wrong |
|---|---|---|---|
| Who knows of a registration | Every server sees the address while it registers, and only a malicious one keeps it. No sender learns of it | `privacy.md` | `architecture.md` said that no server learns it |
| A commit's durability | What cannot be downloaded again is on disk before a call goes on. A power loss can undo the last commit of a fetch | `profile.md` | That page called every change synced, and the module's comment durable |
| "Delivered once" | A message enters the inbox once, and is listed at least once | `reading.md` | The word stood for both |
| The time to a refusal | Without a quorum, a new send is refused after 12 s. One that already runs goes on, and the checker gives it 27 s with slots of 1 s | `client.md`, `promise-check.md` | `promise-check.md` gave 27 s for every send |
| The proxy and IMAP | The proxy carries IMAP too. Only a server on loopback may be dialed directly | `profile.md` | `mail.md` named no exception |
| Stopping a removed mix | Once `qcf_mix_is_drained` is 1 | `mixes.md` | See [operator-1](../separate-mixes/operator-1.md) |
| The price of a flood | 8 cores add 55 MB a day with qcf's Argon2, and 103 MB (computed) with a faster one, which misses the goal of 60 | `privacy.md` | Only the first was given |

**Cost.** None.

**Test.** None: a model searched the README and `docs/` for each subject, and read the passages.
