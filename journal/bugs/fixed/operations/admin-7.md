# admin-7: `server init` created a second operator key without saying so

**Found by** a model-run test of the operator's tools, as a lead.

**How it showed.** An operator who had moved `operator.key` off the server ran `server init` again to change an address. It created another key
under the same name and told her to move that off the server, where it would replace the only copy of the key in the roster.

**Cause.** The report was the same for a loaded key and a created one.

**Fix.** The report says that the key is new, and that an earlier one must be kept. Refusing was set aside, since the same command is how a lost key is replaced.

**Cost.** None.

**Test.** `repeated_init_reports_a_new_operator_key`.
