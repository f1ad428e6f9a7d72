# If a program imports one name twice, a statement can name a contract that only emitted

- Ids: `commands/K15-statement-names-an-emitter`, K15
- Status: fixed
- Found by: a model developer, reading the fix of [an earlier bug](statement-names-the-import.md)
- Test: [`BooksTest.aCallThatImportsOneNameTwiceIsNotBookedToAnEmitter`](../../tools/cli/src/test/java/tollgate/cli/user/BooksTest.java)

A call imports `relay` twice, and `relay` calls `crier`, which emits. The `contract` column says `relay | crier`, and should say `relay`. The amounts are right.

A receipt with events lists each name once: imports, then publications, then emitters. The program says that there are two imports, so the statement takes two names.
What publishes is found by its label. That goes wrong only if a later name's label fits too, as any does if the whole label is a parameter.

**Why the events do not settle it.** They say who emitted, but an import may emit too. A call that imports both `relay` and `crier` can have the same names and events, and there `relay | crier` is right.
Leaving out emitters would spoil that common case for this rare one. The deployment would tell, but only a follower with `--archive` is sure to keep it.

**Fix.** Under rules 7 a receipt keeps repeated imports. Earlier receipts cannot tell.

**Cost.** A receipt with events is longer by each repeated name, and it takes a change of rules.
