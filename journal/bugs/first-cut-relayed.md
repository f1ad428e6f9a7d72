# An epoch's first cut went through relays that might still be starting

- Ids: G
- Status: fixed
- Found by: a model reviewer, by reading
- Test: [`HandoverTest.theFirstCutGoesToEveryoneAndItsBlocksToTheRelays`](../../network/consensus/src/test/java/tollgate/consensus/HandoverTest.java)

Only a proposal that carried a certificate went to everyone, and an epoch's first has none. If relays missed it, voters skipped the term after 450 ms, about when it would be sent again. It now goes to everyone.

Whether that shortens [the handover's pause](handover-pause.md) was not measured.
