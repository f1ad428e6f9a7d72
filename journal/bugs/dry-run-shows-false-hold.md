# A dry run shows tokens as held that the real run returns

- Ids: `ledger/dry-run-shows-false-hold`, `ledger/N17-dry-run-opened-and-closed-purse`, N17
- Status: fixed
- Found by: a model tester
- Test: [`DryRunTest`](../../ledger/state/src/test/java/tollgate/state/DryRunTest.java)

**Cause.** A dry run skipped the end of a cut. It kept the program's deposit if the run left any new term, closed no purse, and collected no garbage.

**Fix.** It does all three, and asks whether a new term refers to the program. It cannot commit, as a cut does to learn that, since a commit cannot be undone.
Encoding the terms to find their references was rejected: that numbers the nodes of long stacks, in objects that may outlive the dry run.
The test compares whole receipts on random histories. No cut's result changes, so it needs no gate.
