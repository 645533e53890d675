# privacy-12: a restore kept no progress on a failing link

**Found by** a model-run test of privacy. With a link that failed after 60% of a mailbox, ten runs found nothing.

The causes, fixes, costs and tests are those of [client-12](client-12.md) and [client-7](client-7.md).
