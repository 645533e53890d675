# Replacing a relay by a change

Relays were only in network files, so losing the last listed one stopped every client, mix and server's cover until
each had a new file.

| Option | Result |
|---|---|
| The agreed list is the only one | Not chosen: a user could no longer name a relay that they trust, and operators could not submit a change after losing the last relay |
| The union of the file's list and the agreed one | Not chosen: a seized relay would stay in every old file |
| The file's list, until a link beyond that file changes the agreed list | Chosen. The later statement wins. |

The list is version 3 of the parameters, used only when it has an entry. So every encoding, digest and vector of
version 2 stays as it is.

**Wrong guess:** that mixes could wait for a new file, as clients do. With the only relay lost before the change, they stayed stale
and every send was refused. A mix is public, so one without a checkpoint now asks the gateways for transitions, as a server does.

What remains: a client learns of a change only through a relay that it knows. A fallback to the servers' gateways
would show them its network address, so a client whose relays are all gone needs a new file.
