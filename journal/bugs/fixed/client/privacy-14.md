# privacy-14: a verified sender's look-alike address had no warning

**Found by** a model-run test of a lead.

**How it showed.** `ɑda@` with U+0251, and addresses with `ɡ`, `ᴏ`, `ǀ` or `∣`, got no hint, as a sender or a recipient. JSON and the bindings had no warning for any sender.

**Cause.** The hint needed a second script or an imitation of punctuation. These characters are Latin, or belong to every script.

**Fix.** Among ASCII letters, any character that UTS 39 excludes from identifiers gets the hint. A message has `sender_warning` in JSON and in the bindings.

**Set aside, and wrong guesses.** Flagging each letter whose skeleton is ASCII would include the Turkish `ı`. So `edıtor@`, like `rn` for `m`, still has no warning.

**Cost.** A send to such an address needs a confirmation.

**Test.** `imitations_without_a_second_script_get_a_hint` in `qcf-client`, and `test_sender_who_imitates_another_has_a_warning` in the Python tests.
