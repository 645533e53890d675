# advice-1: a stopped temporary send said both to send again and not to

**Cause.** The warning about a backup without a receipt ignored that the result speaks of the same send.

**Fix.** A temporary send that is accepted together with its backup prints no warning, so "Do not send it again" is its one instruction. In the other cases the warning has the only one.

**Test.** `stopped_temporary_send_gets_one_instruction`; it was not run without the fix.
