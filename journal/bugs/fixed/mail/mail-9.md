# mail-9: one lying server ended a one-email registration with a false cause

**Found by.** A model-run test of registration and mail on cf182ff.

**How it showed.** An unsigned message with the claim's digest, mailed to the four intakes, ended the command before its user had sent
anything.

**Cause.** The client took an intake's refusal for the verdict on her message, although every server learns the digest from the polls.

**Fix.** A refusal is a warning, and the client waits until its timeout. It reports the most common reason.

**Other options and wrong guesses.** Ending early for a message with a valid signature of the address would let a liar use her automatic
reply.

The first version still ended when a liar's false email was refused while no honest intake had answered a poll. A silent server now
counts as one that may have the email.

**Cost.** After a true refusal the command keeps waiting, so she can send the message again. A script that wants the verdict at once passes
`--timeout-s 0`.

**Test.** `refusals_of_a_strangers_message_do_not_end_the_wait`.
