# deploy-4: A mix missed a change for as long as its old servers were down

Found by a model-run test that grew a network from 4 servers to 13 while the mixes were paused, and then killed the 4 founders. The mixes stayed `stale` at epoch 0, and every send was refused.

**Cause.** A relay states its epoch only in a handshake, and a mix keeps its connection. After a failed checkpoint it asked only the gateways of the roster that it knew.

**Fix.** It then also opens a new connection to a relay, as a server without new blocks does.

**Wrong guess.** The first test had two relays, and passed without the fix.

**Cost.** One more connection to a relay for each failed checkpoint.

**Test.** `mix_gets_a_missed_change_from_a_relay_while_no_server_answers`.
