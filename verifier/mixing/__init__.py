"""Audits a batch of mixing, as docs/mixing-proofs.md defines it."""
