# A payment can be refused as `twin` though its queued twin is then refused too

- Ids: none
- Status: fixed
- Found by: a model tester, on rules 9 before their release
- Test: [`BareIdsTest.aTwinIsCalledPaidOnlyIfOneRuns`](../../ledger/state/src/test/java/tollgate/state/BareIdsTest.java), [`BareIdsTest.aLimitedKeyCannotSpoilAnOwnersPaymentByQueueingItsTwin`](../../ledger/state/src/test/java/tollgate/state/BareIdsTest.java), [`BareIdsTest.aTwinThatOutwaitsTheMarkIsStillRefused`](../../ledger/state/src/test/java/tollgate/state/BareIdsTest.java)

**Seen.** A twin was refused with "do not pay again" while the first was queued. The first was then refused, since its key was revoked, or was a limited key beyond its limits. Neither ran, and the refusal names no id to look up.

**Cause.** A queued deployment [claims its bare id](twins-both-run.md), and a mark says neither who made it nor whether that one has run.

The same let a limited key with no rights queue a twin, and so have an owner's payment refused.

**Fix (rules 9).** Only running spends a bare id. Twins wait side by side, and are refused once one has run. The numbered claims and releases are gone. A mark lasts only as long as the window, so a record is kept too while any twin waits. Twins that rules 8 left waiting now need nothing at the switch.

An entry that its cut has no time to judge is also held to its key's limits before it earmarks anything.
