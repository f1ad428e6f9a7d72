# The audit may take a kept label's deposit for a loss

- Ids: none
- Status: open
- Found by: a model, by reading. It was not reproduced
- Test: none

Under rules 8 an ended service keeps its label for good. Past 16.7 million of them at the default capacity, which is about 35 minutes at 8,000 deployments a second, each keeps a unit of its deposit. The audit expects every deposit back, and would report `balances-match`.
