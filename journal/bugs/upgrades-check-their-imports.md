# Upgrades and births checked every import's program, for no ticks

- Ids: `kernel/upgrading-timers-stall-for-good`, `kernel/grown-imports-stall-cuts`
- Status: fixed
- Found by: a model tester
- Test: [`ServiceWorkTest.anUpgradeChecksNoProgramOfItsImports`](../../ledger/state/src/test/java/tollgate/state/ServiceWorkTest.java), [`ServiceWorkTest.norDoesABirthWhoseImportsHaveGrown`](../../ledger/state/src/test/java/tollgate/state/ServiceWorkTest.java)

**Seen.** Timers that kept upgrading small services made each cut take 2 s, also after a restart. A thousand aborting births stopped receipts for 40 s.

**Cause.** To list a service's size, the catalog checked each program of its footprint. Nothing counted that, and two footprints evicted each other from the cache.

**Fix.** The size comes from the records' lengths, under rules 6 too. A posting remembers the size of the first program's cells. Under rules 7 [the storage counts each program and large record](../metering-services.md).

**Cost.** None under rules 6. Under rules 7 such a birth counts half a tick for each byte of its imports.
