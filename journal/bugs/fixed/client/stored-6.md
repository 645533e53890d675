# stored-6: the bindings set a passphrase that could not be typed

**Found by** a model-run test of the Python bindings, on 95351c0.

**How it showed.** `set_passphrase` and a new profile accepted a line break, which the prompt of the command line drops.

**Cause.** The fix of [field-93](field-93.md) was in the command line's crate.

**Fix.** The rule is now `qcf_client::check_new_passphrase`, which the bindings call too. An existing profile opens with whatever passphrase it has.

**Cost.** An app that sets such a passphrase, such as base64 with a final line break, now gets `InvalidInput`.

**Test.** `test_new_passphrase_with_a_line_break_is_refused` in the Python tests, which failed without the fix.
