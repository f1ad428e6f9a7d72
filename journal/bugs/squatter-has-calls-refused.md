# A stranger who listens on an open name can have others' calls on it refused

- Ids: none
- Status: open
- Found by: a model, reading the records and the code of 0.8.0
- Test: [`SquattersTest.andBesideOneThatHas`](../../ledger/state/src/test/java/tollgate/state/SquattersTest.java), [`SquattersTest.aTollDoesNotStopAProgramThatWasBuiltBeforeIt`](../../ledger/state/src/test/java/tollgate/state/SquattersTest.java) are expected to fail
- Meanwhile: import the name

**Seen.** A call that counts down 30,000 turns and then sends on `@"result"` runs. Once a stranger waits there with a deadline, it is refused as `no-room`.
A program that sends there is refused as `type-conflict` once a stranger's contract has put a toll on the name.

**Cause.** Whoever listens first sets an open name's terms. Both refusals prevent a loss: [to a deadline](deadline-beats-a-call-on-an-open-name.md), or [to a toll](open-names-toll-can-be-raised.md).

**To try.** Nothing is known for open names as they are. A send could pin its listener.
