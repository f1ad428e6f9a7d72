# Readers took an archive that said `not-ready` to have pruned

- Ids: `exchange5/archive-not-ready-is-skipped`
- Status: fixed
- Found by: a model tester, on four validators with no fault
- Test: [`HistoryTest.anArchiveThatIsCrowdedIsAskedAgainAndIsNotTakenToHavePruned`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

**How it showed.** Only the archive kept 5 of a purse's 6 payments. During 8 handovers, 5 of 4,571 reads from `0.0` gave one payment and no error. During 3 restarts of the archive, 217 of 1,283 did, and 154 histories ended early with `more: false`.

**Cause.** [The rule for a crowded archive](crowded-archive-is-skipped.md) knew only `busy` and timeouts. After `not-ready` from the archive and `pruned` from two others, the read ended as `pruned`.

**Fix.** A member that says `not-ready` or `internal` is asked again too, until it has said at any of its addresses that it lacks the page. When patience runs out the read fails as `not-ready`. One that has left is not waited for, since it is never ready again. Nor is one that gives a false answer, or an error that makes no sense for a page.

**Cost.** A member that stays up and not ready now [holds up the same reads as a busy liar](busy-liar-hides-pruned.md): those that start below what the others keep, and the last page of a history that they have pruned. Reads of heights that others keep do not wait for it.

**Considered.** To pass over one whose status shows that it lacks the heights. A validator that is stuck stops pruning, so it soon is the only one with some heights, and must be waited for all the same.
