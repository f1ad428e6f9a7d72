# A soak left 135,248 unserved, and history's catalogs kept growing

- Ids: K50
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: none yet

**Seen.** The first soak left 135,248 unserved, "probably" by a starved generator. History's catalogs kept growing in both soaks.

**Cause.** Not confirmed. See [journal/soak.md](../soak.md).

**The catalogs do not leak.** They level off in the third turn of the history, at under twice their size in the first, and both soaks ended in the second. [`CatalogsTest.catalogsLevelOffWhileHistoryIsPruned`](../../network/validator/src/test/java/tollgate/validator/history/CatalogsTest.java) runs eight turns.
