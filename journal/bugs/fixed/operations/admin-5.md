# admin-5: a fast clock at `ceremony assemble` founded a network that saved nothing

**Found by** a model-run test of the operator's tools. With that clock two hours ahead, everything was `active` and no slot ended.

**Cause.** Agreed time begins at the assembler's clock, and no member compared it with its own.

**Fix.** `join`, `server run` and `server check` refuse a founding that starts over 3 s ahead of the local clock.

**Cost.** None measured or expected.

**Test.** `founding_that_starts_in_the_future_is_refused`.
