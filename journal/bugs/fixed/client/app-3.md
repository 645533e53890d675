# `qcf send --draft` signed a note, and nothing said so

**Found by** a model-run test of the clients.

**Symptom.** A `--named` send left a draft. `qcf send OTHER --draft ID --note TIP` then sent the tip with the sender's verified address, although neither the
outbox nor that command line showed it. No option could make the draft anonymous.

**Cause.** `--draft` replaced the address and the note, and kept the flag. The warning depended on `--named`, which `--draft` excluded.

**Fix.** Only `--named` on the same command line signs. A named draft needs `--named` or `--anonymous`, and otherwise exits with 2. Sending it anonymously by default
was set aside: a script would then send something else than it asked for, in silence. The outbox, its JSON, the page and the bindings mark named requests.

**Cost.** A script that sends a named draft needs `--named`.

**Tests.** `sending::draft_is_kept_for_an_invalid_address_and_signed_only_with_the_named_option`.
