# mail-2: the page connected directly after the profile got a proxy

**Found by.** A model-run test of registration and mail on cf182ff.

**How it showed.** The Servers section dialed the relay, and a waiting registration finished on its direct connection.

**Cause.** Each entry point had to check the profile itself, once. One did not, and a registration lasts for minutes.

**Fix.** A client without a proxy gives its core the profile as a `DialPolicy`. The relay pool checks it before an operation's first dial
and every 250 ms after that, and closes the operation's connections at a refusal. The older checks remain only to give the cause at once.

**Other options and wrong guesses.** A check before each call would wait for the profile's lock, and so show on the link when decrypted
messages are being stored.

**Cost.** A direct operation reads the profile four times a second. A connection can outlast `qcf proxy` by 250 ms.

**Test.** `no_path_connects_directly_once_the_profile_has_a_proxy`.
