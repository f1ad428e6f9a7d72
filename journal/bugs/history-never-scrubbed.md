# Rot in old receipts stays hidden, and a bad sector ends the validator

- Ids: none
- Status: fixed
- Found by: a model developer, by reading
- Test: [`DamagedHistoryTest`](../../tools/sim/src/test/java/tollgate/sim/stories/DamagedHistoryTest.java), [`ShelfTest.aScrubFindsAFlippedBitAnywhereAndLeavesAWholeShelfAlone`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java), [`BackfillTest.whatRotsAfterAScrubIsMendedByTheNext`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java)

**How it showed.** In the simulator, a height that rotted on one validator after another was lost, since no one had read it in between. A client's look-up that met a read error halted the validator.

**Cause.** Only reads found damage. A read error counted as a failed disk, and serving a peer had a handler of its own, which let a bug's exception end the process.

**Fix.** History is read through after each start, and each hour, at up to 7 MiB a second. A read error in it is damage: the whole heights are copied, and peers replace the rest.
The file is then [kept and tried again](passing-read-error-loses-history.md). Clients' reads, peers' and the scrub share one handler.

**Cost.** That reading, which the page cache may answer in the disk's place. `ready` does not wait for it: whoever copies history checks it. A file that cannot be opened, or written, still halts the validator.
