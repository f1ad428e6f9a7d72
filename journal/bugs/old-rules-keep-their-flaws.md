# A network keeps the flaws of its old rules until it switches

- Ids: none
- Status: no fix
- Found by: a model, reading the records and the code of 0.8.0
- Test: none is expected to fail. Released rules never change, so nothing could make one pass. Each linked bug has a test of its fix
- Meanwhile: finish the upgrade soon

Before rules 8, [a final deployment can expire without running](final-cut-drops-deployments.md), [the ledger can pass its capacity](growth-past-capacity.md), and [a label can go to other code](retired-name-goes-to-other-code.md). Before rules 7, a stranger's timers or views can halt the network.
A label that was freed before the switch can be taken once more, since no record of it is left.

**Why no fix.** Validators of two releases must compute the same results until they switch together.
