# A call with a thousand rows was refused in an empty ledger

- Ids: none
- Status: fixed
- Found by: a model reviewer, on 0.8.0
- Test: [`LateCallsTest.andACallThatGoesThroughAThousandRows`](../../ledger/state/src/test/java/tollgate/state/LateCallsTest.java)

**Seen.** A call that 0.7.0 ran was refused as `no-room`, because the contract that it imported had an `until`.

**Cause.** Rules 8 [refuse a call](deadline-beats-a-timely-call.md) that could outlast one slice before it sends, and count its largest argument at every use.

**Fix.** [Rules 9](../waiting-keeps-its-place.md) keep such a call's place for 16 slices, and refuse it only if its steps and signature checks could take more. One whose work on large values really takes more can still lose its place.
