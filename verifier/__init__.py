"""An independent verifier of qcf receipts. See docs/auditing.md."""
