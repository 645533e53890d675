# The proof email stays on the client's path

## Problem
The client collects its proof email from an intake server and uploads it to 27 servers. Since it holds the message, it can alter unsigned headers, and the upload is up to 224 kB for each server.
A model's code review attributed 33 bugs in content rules and 16 in uploads to that, and proposed issuing tokens on f + 1 attestations alone, which would delete about 900 lines.

## Options
None of the alternatives was built. They were weighed against the documented promises.

| Option | Gain | Loss |
|---|---|---|
| Always require f + 1 attestations, and send no email to the servers | No uploads, and no rules for unsigned MIME headers | One honest intake no longer suffices for a signed `To`: a network needs 14 intakes, and 27 to tolerate faults. A domain without SPF, or one whose mail is forwarded, cannot use the proof. The keys rest on 14 servers' DNS lookups instead of 27. |
| Attestations without SPF, for a signed `To` | Domains without SPF keep working | It still needs 14 intakes. And for unsigned MIME headers a stranger could deliver the altered message himself, so those rules stay. |
| Attestations alone where f + 1 arrive, and else the upload | No uploads on a network with many intakes | A second path, which deletes nothing. 13 silent intakes bring back the upload, and the keys rest on 14 lookups. |
| Intakes pass the email to the other servers | No uploads, and one intake suffices | A faulty intake can alter unsigned headers too, so the content rules stay. Every server must store unsolicited mail, and servers need a new message. |
| **Keep the path** | Every promise holds | The uploads and their code |

## Choice
The path stays. The first option is the only one that deletes code, and it withdraws two promises. The fourth is the one to build if uploads on slow links matter more than they do now; the codes already serve those links.
[third-7](../bugs/fixed/mail/third-7.md), [mime-2](../bugs/fixed/mail/mime-2.md), [remail-3](../bugs/fixed/transport/remail-3.md) and [upload-3](../bugs/fixed/transport/upload-3.md) were addressed within it.
