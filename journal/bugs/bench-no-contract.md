# `bench ledger` counts 174 `no-contract` faults

- Ids: N67
- Status: not a bug
- Found by: a model developer
- Test: none needed

They are bids that were accepted in the cut of their auction's deadline, which rules 4 serve after the deadline.
