# The audit took a kept label's deposit for a loss

- Ids: none
- Status: fixed
- Found by: a model, by reading
- Test: [`PaidLabelsTest`](../../tools/load/src/test/java/tollgate/load/audit/PaidLabelsTest.java)

**Seen.** Under rules 8 an ended service keeps its label for good. Past 16.7 million of them at the default capacity, which is about 35 minutes at 8,000 deployments a second, each keeps a unit of its deposit. The audit expected every deposit back, and reported `balances-match`. Retired plain programs did the same. A ledger of 2 MiB shows it within seconds.

**Fix.** The audit takes the network's tariff, and counts the labels in the receipts. A closed contract may keep whole units, at most one for each of its labels, and all together no more than the labels past the free share. Anything else is still a violation.

Receipts from before the run may have used part of that share, and no proof gives the count. If only they could explain a unit, the audit lists that as unchecked. Letting every contract keep a unit was tried in 0.7.0, and would hide a real leak of that size.
