# Drafts: never losing or doubling a note

## The problem

The page of 0.1 kept a posted note only in the request that carried it.

| Steps | Result |
|---|---|
| A send ends `unknown`, and later resolves to `refused` | "Safe to send again", but the note was nowhere |
| Refused, Send again, Back, reload | Delivered twice: the refused form and its successor had different ids |
| Enter in the To field; an empty reply | An empty record left at once |
| A paste over 64 KiB; a request deleted in another tab; a restart of `qcf ui` | A bare error, and Back showed an empty form, because every response is `no-store` |

## Options

| Option | Verdict |
|---|---|
| Keep the form's id across a refusal, and remember ids in memory | Fixes the second row only. A kill during a send still leaves a form that can be sent twice. |
| Key a post by its id and its text, as 0.1 did | An edit after a refusal, then Back and reload, delivers both texts. |
| Let the browser keep the text (`autocomplete`, no `no-store`) | The browser writes form text to its session files, outside the profile's passphrase. |
| Keep the token across restarts, so that an old form still posts | While `qcf ui` is stopped, another local user can take the port, get the token from an open tab, and use it later. |
| **A draft in the profile, whose id is the idempotency key of the send** | Chosen. |

Every send, from any interface, is now a `Draft`. The transaction that stores its record checks that the
id has no record that may arrive, and moves the text to the outbox entry. The page stores the draft before
any check, and always redirects to a URL that names it, so the history holds no POST.

A form from before a restart has a dead token. The port is now the same for a profile at each launch, so
the post reaches the new process, which shows the text again and touches nothing. It does not store that
text: any local program could then plant drafts.

## Costs

- The profile now holds sent notes until their entries are deleted. In 0.1 it already held the secrets
  that reopen a request, but only for 31 days. Threads need the notes anyway.
- Deleting an outbox entry deletes its link to the draft, so that no trace remains. The page therefore
  also remembers in memory which forms it has sent; its forms do not outlive the process.
- Text that was never posted is still lost when the user leaves the page.
