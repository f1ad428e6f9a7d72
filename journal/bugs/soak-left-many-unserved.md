# A soak left 135,248 unserved, and history's catalogs kept growing

- Ids: K50
- Status: open, and unexplained
- Found by: a model, reading the records of 0.6.0
- Test: none, since no fault of a validator was seen

**Seen.** The first soak left 135,248 unserved, "probably" by a starved generator. History's catalogs kept growing in both soaks.

**Cause.** Not confirmed. See [journal/soak.md](../soak.md).

**The catalogs do not leak.** They level off in the third turn of the history, at under twice their size in the first, and both soaks ended in the second. [`CatalogsTest.catalogsLevelOffWhileHistoryIsPruned`](../../network/validator/src/test/java/tollgate/validator/history/CatalogsTest.java) runs eight turns.

**Starving each side in turn.** One validator of `843d09ab` and the generator had a core each, for 30 s of services at 2,000 a second. Five busy loops then shared one of the two cores. Times are medians, in ms.

| Starved | Wait | The generator's lateness | Unserved, of 60,000 |
|---|---|---|---|
| Neither | 64 | 1 | 0 |
| The generator | 17,882 | 15,283 | 0 |
| The validator | 15,801 | 1 | 11,989, nearly all as `busy` |

A starved generator gives the soak's long queues in the generator, but in so short a run it left none unserved. A starved validator did. The soak's end had both, so the generator alone is not shown to be the cause. No whole soak was repeated.
