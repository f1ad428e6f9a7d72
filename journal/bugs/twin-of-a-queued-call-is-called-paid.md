# A payment can be refused as `twin` though its queued twin is then refused too

- Ids: none
- Status: open
- Found by: a model tester, on rules 9 before their release
- Test: [`BareIdsTest.aTwinIsCalledPaidOnlyIfOneRuns`](../../ledger/state/src/test/java/tollgate/state/BareIdsTest.java) is expected to fail
- Meanwhile: book a payment as paid only by a receipt that says it ran

**Seen.** A twin was refused with "do not pay again" while the first was queued. The first was then refused, since its key was revoked, or was a limited key beyond its limits. Neither ran, and the refusal names no id to look up.

**Cause.** A queued deployment [claims its bare id](twins-both-run.md), and a mark says neither who made it nor whether that one has run.

**To try.** Let the queue find a place by its bare id, and refuse with `see-twin` and that id.
