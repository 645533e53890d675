"""Audits a batch of mixing, as docs/reference/mixing-proofs.md defines it."""
