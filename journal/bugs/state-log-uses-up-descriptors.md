# A large state uses up the process's file descriptors

- Ids: none; a lead from reading
- Status: fixed
- Found by: a model tester
- Test: [`StateLogTest`](../../network/validator/src/test/java/tollgate/validator/snapshot/StateLogTest.java)

**How it showed.** By arithmetic. Every segment of 16 MiB stayed open, twice if it was read ahead in. The 2,048 descriptors that clients must leave were enough for 16 GiB of log, and a full ledger's needs 80,000. Past the limit a validator halts.

**Fix.** At most 512 segments are open. The one that was opened first is closed, unless it has yet to be synced.

**Cost.** Past 8 GiB of log, a cold read may have to open its file.
