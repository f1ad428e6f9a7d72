# A joint purse's call to a contract that checks its caller and emits halts every validator

- Ids: `proofs/caller-check-halts`, `ledger/joint-caller-halts-network`
- Status: fixed
- Found by: two model testers, separately
- Test: [`PublishingTest`](../../calculus/machine/src/test/java/tollgate/machine/PublishingTest.java)

**How it showed.** A contract compared `caller()` with an address, emitted a text and sent a message. A company called it. Every validator
exited with "one activation may not do so much work", and again at each restart, since the cut was final. An unsigned dry run ended the validator that was asked.

**Cause.** The meter's limit was set before an activation and never lifted. Publishing works out who a message is from, and for a company that charges the meter.
Once an event had counted past the slice, that charge raised a fault where nothing catches one.

**Fix.** A limit now lasts only for the call that it guards, `CutContext.attempt`, which may change nothing. That is the interpreter, and an arrival's search.
Anywhere else a charge only counts. `ArchitectureTest` holds that nothing else in the machine sets a limit.

The repair is in rules 4 with no gate, so a halted network goes on once a quorum runs it. The charge stays where it was, and takes the same ticks, so a cut that did not throw is unchanged.
A devnet of 0.4.0 that was halted so paid a transfer 10 s after it was started with this release.

**Cost.** None.

**Rejected.** Working out the sender before publishing would move its ticks ahead of the effects. Payments stop where the slice ends, so that would change cuts that never threw.
