# Mail: code format, one-email proof rules and libraries

## Finding a code in mangled text

Mail programs wrap, quote, encode and mark up a code, and pasted text does not say which happened.

| Option | Result |
|---|---|
| A pattern that allows known separators | Not built: each new mangling needs a new rule |
| Decode once, then match | Not built: decoding text that was not encoded destroys codes (a stray `<` opens a tag) |
| Delete everything but letters and digits, at each decoding stage, and let a CRC-24 decide | Chosen. It reads a code split by each of 15 manglings at every offset. |

The checksum costs 5 of 40 digits. Without it, a misread code would be sent to a server, and that
server would look faulty.

## What a one-email proof may contain

A stranger can make an automatic responder or a list sign chosen text, and can then remove every
unsigned header, `Auto-Submitted` included. So header checks only improve the error message; the
defence is the signed subject, recipients and body.

| Body rule | Problem |
|---|---|
| Contains the proof | Every responder that quotes passes |
| Starts with the proof | A ticket system that echoes the request and appends its own text passes |
| Equals the proof | Fails for the "Sent from my phone" line that phones append by default |
| Equals the proof, plus a block that starts with `--` or `Sent from` | The first release. It refused most phones' footers and every disclaimer, and stopped no attacker, who ends the text to be echoed with `--`. |
| Starts with the proof, and the message goes to two intakes | Chosen. A responder answers one address. |

No text can be beyond a perfect echo, because the attacker is the client and knows all of it. Only a
secret mailed to the address is, and that is the challenge proof. Microsoft 365 does not sign `To`, so
there the subject and the first words carry the proof alone; refusing that provider would exclude many
newsrooms. For the same reason a label above the text stays refused: it is a responder's first line too.

`Content-Type` cannot be required to be signed, as RFC 6376 demands only `From`. An added one could
name a boundary inside quoted text, which would hide the responder's words in the MIME preamble. So
a preamble must be empty or begin as a mail program's does.

What remains: a list that rewrites `From` to itself, keeps the subject, body and `To`, and signs no mark
of its own proves the list's address to its readers, as the challenge proof does.

## Libraries

- `mail-auth` verifies DKIM. `viadkim` is GPL. From 0.14 on, `mail-auth` needs Rust 1.98, so it is 0.13.
  Reading its verifier against RFC 6376 showed what we must add: it accepts `rsa-sha1`, does not
  enforce the key's `t=y`, `h=` and `s=` tags, and queries DNS for whatever domain a signature names.
- **Wrong guess:** that its canonicalization needed no test of ours. Messages signed by dkimpy showed
  that it fails a `relaxed` body whose last line holds only white space. We hash a trimmed copy.
- `lettre` speaks SMTP to the relay, under our own small pool, so that one place maps its errors,
  which quote addresses, to bare reply codes. `mail-send` has since replaced it, to pipeline
  ([registration.md](registration.md)).
- The receiving server is ours, because it must refuse an oversized message early, never record a
  peer's address and bound every buffer. It replies 552 at the limit and then discards the rest:
  closing the connection instead looks like a temporary failure to the sender.

## Sink throughput

The goal was 4,000 mails/s (100 registrations a second from 40 servers). The `throughput` example ran
the senders and the sink in one process, in the dev profile, on a shared 32-core machine at a load
average near 30, with 40,000 mails a run, alternately:

| Cores | Mails/s |
|---|---|
| 32 | 14,162, 17,542, 12,824 |
| 2 | 6,759, 5,170, 6,083 |

The first version met the goal, so nothing was tuned. The sink does not sync: a lost challenge is
asked for again.
