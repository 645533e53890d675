# proof-7: a mistyped address voided the codes that had been mailed

**Found by.** A model's review of the fix of [app-4](../client/app-4.md).

**How it showed.** Ada had her codes mailed, and stopped the command. She mistyped her address when she came back to paste them. With the
right address again, all were "codes of other registrations". A sent proof email was lost in the same way.

**Cause.** Only an attempt with a stored code or token was protected. Any other was overwritten, with the device key that its mails name.

**Fix.** Such an attempt is suspended in a row of its own, and the next call for its address resumes it. Finishing, restarting or cancelling
a registration deletes these rows, and a new attempt deletes those that have expired.

**Other options and wrong guesses.** Refusing the second address would demand `--restart` from everyone who mistyped the first.

**Cost.** The profile holds a mistyped address until then.

**Test.** `mailed_codes_work_after_calls_with_mistyped_addresses`.
