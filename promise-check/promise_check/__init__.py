"""Records what `qcf` clients are told while nodes fail, and checks each promise."""
