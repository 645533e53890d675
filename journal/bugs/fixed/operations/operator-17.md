# operator-17: a change could be too large for its own transition

**Found by** a model-run test of the operator's tools. After a change with about 6,000 desks, no relay or client could follow the network.

**Cause.** A change of the parameters does not hold the roster, but its transition does, and a batch of transitions was sized for the change.

**Fix.** A proposal's parameters and the current roster must together fit the limit of a change. A batch always holds its first transition, which frees a network that has applied such a change. The rule is in the tools and not in blocks, so that every stored configuration stays valid. An operator's `approve` applies it too.

**Cost.** None measured or expected.

**Test.** `parameters_that_fit_a_change_and_not_its_transition_are_refused`.
