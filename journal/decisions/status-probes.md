# What `qcf status` probes

Status: built, as in [operations.md](../../docs/operators/monitoring.md#check-the-network).

## The problem

`qcf status` checked no receipt and no key share, so a server that forged either was shown as `active`.

## Decisions

| Answer | Probe | Cost |
|---|---|---|
| Receipt | One cover record for a random mailbox, whose receipt every otherwise active server must prove | The work of one record, for all servers together |
| Key share | The share of a fixed identity to which nothing is encrypted, so it needs no proof of an address | One new request, `ProbeShare` |

The receipt probe first omitted the [beacon](flood-pricing.md#saved-work) from its work, and so blamed honest servers on any
network older than 10 minutes. It now uses the beacon.

## Limits

A server can tell `ProbeShare` from a registration, and can lie only part of the time. So the reported number of tolerable
failures is an upper bound.
