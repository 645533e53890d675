# operator-18: the lowest pass limit refused every send

**Found by** a model-run test of the operator's tools. With slots of 1 s and the lowest accepted limit, every slot was full.

**Cause.** The validation kept 64 spare passes, while the mixes keep room for their cover by another formula.

**Fix.** Foundings and proposals use the mixes' formula, and need room for 16 sends. The rule is in the tools and not in blocks, so that every stored configuration stays valid. An operator's `approve` applies it too.

**Cost.** None measured or expected.

**Test.** `pass_limit_without_room_for_sends_is_refused`.
