# proof-18: stored codes were discarded after 23.5 hours

**Found by.** A model's reading of cf182ff, as a lead.

**How it showed.** By the code, a registration started again in the last half hour of its 24, although its codes were valid.

**Cause.** A claim was resumed only with 30 minutes left for new mails to arrive.

**Fix.** That margin applies only to a claim without a code or a token.

**Cost.** None.

**Test.** `stored_codes_work_in_the_last_minutes_of_their_day`.
