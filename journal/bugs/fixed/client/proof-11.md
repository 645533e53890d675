# proof-11: `qcf passphrase` created a profile without the proxy of QCF_SOCKS5

**Found by.** A model-run test of the clients, as a lead.

**How it showed.** The guide for sources says to export `QCF_SOCKS5` before the first command, and that the profile keeps it. If that command
was `qcf passphrase` or `qcf inbox`, the profile had no proxy, so a send from another shell would connect directly.

**Cause.** Only commands that call servers read the variable.

**Fix.** Every command that creates a profile stores the variable's proxy. An invalid value creates none.

**Other options and wrong guesses.** Storing it in an existing profile too would make `qcf proxy` change what it is asked to show.

**Cost.** None.

**Test.** `profile_keeps_the_proxy_variable_of_the_command_that_creates_it`.
