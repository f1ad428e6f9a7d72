# Under a low limit on open files, a growing state halts the validator and blames the disk

- Ids: `scale/large-state-runs-out-of-files`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`StateLogTest.onlySoManySegmentsAreOpenHoweverLongTheLogIs`](../../network/validator/src/test/java/tollgate/validator/snapshot/StateLogTest.java)

**Steps.** Start a validator with a hard limit of 1,024 open files. Deploy services until the state has 4.6 GiB, over about 15 connections.

**Expected.** It runs with fewer connections, as its log says, or refuses to start.

**Seen.** Somewhere past 3.2 GiB it exits with 70: "the disk failed or is full. Make room or replace it … Too many open files". A validator with 30 GiB halted in the same way within a second of its start.

**Cause** in 0.6.0, inferred. network/validator/src/main/java/tollgate/validator/snapshot/StateLog.java:33 keeps 512 segments open, with up to two descriptors each, whatever the limit. network/node/src/main/java/tollgate/node/OpenFiles.java:34 leaves files only half of what links leave. Below a limit of about 2,400 that is too few, and clients can take the rest.

**Fix.** The log keeps only as many segments open as fit in half of the files' share of descriptors.

**Cost.** Under a limit of about 4,400, a large state reopens segments more often.
