# A fifth of the open runs that are allowed fill the heap

- Ids: `ledger/open-runs-fill-heap`
- Status: fixed
- Found by: a model tester
- Test: [`OpenRunsTest`](../../calculus/machine/src/test/java/tollgate/machine/state/OpenRunsTest.java), for the deposits. The receipts have only the find's script

**How it showed.** With 26,000 long runs open, each publishing 64 long labels, the validator did nothing but collect garbage.

**Cause.** Only the number of open runs had a ceiling. Each kept its whole receipt in memory, here 28 KB.
Each also kept its deposit, which can take in the deposits of any number of others.

**Fix.** The receipts stay in the store, under any rules. Under rules 5 so does a deposit of more than two runs of tokens.
What is left is the run and its account, which by its fields is about 2 KB at the most. The find's 55,000 deployments now leave the validator `ready`. The full 131,072 were not run.

**Cost.** A cut that serves a carried run reads its receipt from the store.
