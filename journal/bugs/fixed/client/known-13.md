# known-13: a silent circuit refused a send, and a profile on a read-only disk could not be listed

These are two bugs with separate causes, fixes and tests: [the circuit](../transport/known-13-circuit.md) and [the profile](known-13-profile.md).
