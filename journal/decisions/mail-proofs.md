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

No text can be beyond a perfect echo, because the attacker is the client and knows all of it.

**Wrong guess:** that the subject and the first words could carry the proof alone where `To` is unsigned, as at
Microsoft 365. An echo to the attacker, with `To` rewritten, passed. Its signed bytes equal a person's, so the
difference had to come from outside the message.

| Option for an unsigned `To` | Result |
|---|---|
| Refuse it | Excludes many newsrooms |
| Demand an empty line before a footer | The attacker supplies it, and some disclaimers have none |
| Recognize Exchange's robots by their signed `Message-ID` | Misses a ticket system that sends through a mailbox |
| Mail a probe to see whether the address echoes | A wait and 40 mails, and responders are silent the second time |
| A secret that is mailed first | That is the challenge proof |
| SPF at the intake | Authenticates every header, but the client can show its message to the servers directly |
| SPF at the intake, which attests it; one attestation suffices | Any one server could attest falsely |
| The same, from a third of the intakes | Chosen. No single server suffices with 4 intakes, and no 13 with 40. |

The parameters do not say which server has an intake, so any member's attestation counts. Attestations are lines of the message, so the
requests and the profile keep their formats. The rule against a ticket number is a second line of defence only, in English. Unlike
a rule about separators, it reads words that the attacker cannot remove.

With the recipients authentic, the text rules could admit more. A label above the text is accepted from a closed vocabulary, since
any short line would admit "You wrote:". `References` may hold one foreign ID: Delta Chat sets it because providers replace the
`Message-ID`. A model compared the signed headers and MIME layouts of the tests with public mail from Microsoft 365, Gmail, Yahoo,
Proton, iCloud, Apple Mail and Thunderbird. They matched; the labels were the kind that was missing.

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

## Real relays and IMAP servers

Debian 12's Exim 4.96, Postfix 3.7 and OpenSMTPD 6.8 with their defaults, on a shared 32-core machine at a load above 100, until the last
mail of a burst reached the next hop:

| Pool | Exim | Postfix | OpenSMTPD |
|---|---|---|---|
| 48 connections opened at once (110 mails, one run) | 60.8 s | 1.2 s | 62.1 s |
| 4 at most await a greeting (48 mails, three runs) | 1.0 to 1.1 s | 0.4 to 0.5 s | 3.0 s |

The 60 s are the connection timeout: a connection beyond the listen backlog looks open and is never greeted. Our own receiver
raises its backlog, so no test against it could show this.

Dovecot closes the connection at a message that it cannot read, where our mock answered `NO`. Each new connection then stopped at
the same message, and hid all later ones. The reader now keeps its history across connections, and that message backs off.
Its default index also hides a folder that another program creates until the next login. The test had switched that index off.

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
