# mail-18: a second device's proof caused a false refusal

**Found by.** A model-run test of registration and mail on cf182ff.

**How it showed.** The phone's proof was accepted, the laptop sent its own, and the phone was told that its message was from another
address.

**Cause.** The intake stored `OtherSender` under the digest of every valid proof, and that entry outlived the proof that the laptop
displaced.

**Fix.** The entry names the true sender, and is reported as `OtherSender` only for another address. An intake keeps four proofs of a
sender, and answers for a displaced one that it must be sent again.

**Cost.** One sender can hold 900 kB of an intake's 128 MiB, in place of 450 kB.

**Test.** `proofs_of_further_devices_cause_no_false_refusal`.
