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

A form from before a restart has a dead token. The port was made the same for a profile at each launch (undone below), so
the post reaches the new process, which shows the text again and touches nothing. It does not store that
text: any local program could then plant drafts.

## What that design got wrong

| Steps | Result | Cause |
|---|---|---|
| Send during an outage, reload, delete the draft | Delivered when the servers returned | The running call held its own copy, and the profile did not know of the call |
| Delete an outbox entry, and send its draft again | Delivered twice | The link to the draft was deleted "so that no trace remains", and only the page's memory remembered |
| Delete everything that the commands list | Drafts and reply drafts stayed; a request's replies outlived it | No command listed drafts, and nothing followed the links between rows |
| Another user serves one page on the fixed port | His service worker reads the next launch's token | The fixed port, chosen so that old forms get an answer, is a fixed origin |

### Knowing that a draft is being sent

| Option | Verdict |
|---|---|
| The page's memory | The command line and a second page would still call it unsent |
| A stored flag | Stays set after a kill |
| A lease with heartbeats | Needs a clock and a synced write each second, and is wrong after a suspend |
| **A row that names a locked, empty file** | Chosen, and [later replaced](locked-profiles.md) by a lock without a file. The kernel ends it at a kill. It costs one more commit in a send |

The lock only informs. Deletion writes a tombstone, and the transaction that stores the record checks for it, so exactly one
of them wins. The tombstone is the draft's random id, which matches nothing public; it shows only that a note existed.

### A new origin

| Option | Verdict |
|---|---|
| A free port on 127.0.0.1 | About 28,000 origins. One page can frame many of them, and a local user can occupy the others |
| `Clear-Site-Data` | The worker answers before the server can send it |
| A random name under `.localhost` | Browsers resolve it, but `getent hosts` did not, so scripts would fail or ask the network's resolver. Used for tunnels only |
| **A random address of 127.0.0.0/8** | Chosen: 24 more bits, and no resolver. It needs Linux, as the program does |

## Costs

- A refused send now leaves its note on the disk, where 0.1 lost it.
- Saved notes are erased after a month, as the secrets that reopen a request always were. Other notes may be the only copy, and stay.

## Unposted text without JavaScript

Tried in Chromium 156.

| Option | Verdict |
|---|---|
| Post into a new tab, so that a failure keeps the form | Every send would leave a tab with the note on it. Not built |
| Answer every reload of an editor with 204 | A thread could never be refreshed. Not built |
| **204 only after a style rule has reported the focus** | Chosen |
| **Hide the links that do not save, by `:user-valid`** | Chosen |
| **The back/forward cache, after a failed post** | Chosen. We blamed `no-store` for its loss, but the cause was the request for the favicon, which is now a data URL |

Closing the tab, and a reload while `qcf ui` is stopped, still lose it.
