"""An independent verifier of qcf receipts. See docs/reference/auditing.md."""
