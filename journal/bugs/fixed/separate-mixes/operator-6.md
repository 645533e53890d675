# operator-6: a mix could have a server's identity key

**Found by** a model-run test of the operator's tools. Relays then replaced that server with the mix, and with enough such mixes no further change could be submitted.

**Cause.** Keys were distinct among servers and among mixes, and never compared between them.

**Fix.** A founding and a proposal are refused if a listed mix has the key of a current or proposed server, or a new server that of a draining mix. The rule is in the tools and not in blocks, so that every stored configuration stays valid. An operator's `approve` applies it too.

**Cost.** None measured or expected.

**Test.** `mix_with_the_key_of_a_server_is_refused`.
