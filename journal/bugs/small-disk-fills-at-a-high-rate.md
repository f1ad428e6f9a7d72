# A small disk fills at a high rate before history is rationed

- Ids: none
- Status: fixed
- Found by: a model developer, on [96 real validators](../96-validators.md)
- Test: [`SmallDiskTest.paymentsCannotFillASharedDiskAndAllThatAreAdmittedAreAnswered`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java)

**Seen.** Four validators shared 8 GB. After 165 s of load, most of it at 10,000 a second, every disk was full and no cut was certified. The first warning came 1 s before, with 75 MiB free.
No process ended. When a quarter of the folders had been moved away, the network went on by itself, and the audits were clean.

**Cause,** by reading. `Ration` counts only history's growth, and its reserve for votes, cuts and the state is an eighth of a small disk. At that rate those three grow faster than history does, until their rotation begins,
and each validator takes the shared free space for its own. Afterwards a folder held 663 MB of history and 421 of state, so about 900 had been logs that were since deleted.

**Fix.** [The ration counts every file](../small-disks.md), its reserve follows the logs, and the door slows before the cuts do.
