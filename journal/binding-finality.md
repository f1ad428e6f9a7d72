# Binding finality

**Problem.** Under rules 7 [a full cut dropped deployments](bugs/final-cut-drops-deployments.md) of final blocks, and only validators' memory brought them back. In a burst, 398 of 641 such calls expired. After one validator of four restarted, 716 of 5,000 never ran. Final cuts after an epoch's last never ran either.

**Options.** Only the last was built. The others were judged by reading.

| Option | Verdict |
|---|---|
| Blocks declare their work, and voters add it up | Bounds are loose, so ordinary deployments would lose rate. Work that a call wakes is in no bound |
| A cursor into the final blocks | Blocks join the state, and one payer's heavy calls stand before everyone's |
| A queue in the ledger, which holds lanes back | Cuts are still filled by measured work. Snapshots and handovers carry it like any record |

**Choices.**

- The first receipt is a `running` one that no later receipt links to. Clients of 0.7.0 can read it, and so do not call the deployment expired. A link would have been wrong: their Java library takes a run's debits from its first receipt alone.
- The ledger cannot refuse what is final, so voters bound the queue, by bytes. `Allowance` has the argument. They count blocks only above the certified height, or a slow voter would stop voting. That doubles the bound.
- No one votes for a block after a cut that may end the epoch. `Unrun` has the argument. Running the later cuts would not do, since validators need one last cut to agree on.
- Doors count what is queued as backlog until it runs, for up to 10 s.
- Deadlines are held contract by contract. A call also holds the services behind its imports, whose ids are stored with it, since an import may end while it waits. So it does [the plain contracts behind its open names and forwarders](bugs/deadline-beats-a-queued-call.md). One held clock for all would let any payer with a timer stop everyone's calls. `now()` is not set back for a queued call, since a service could then see time go backwards.

**Measured.** On four real validators, all 5,000 ran after the restart, where 716 had not. In a burst of heavy calls with 4 s left, all 819 that were final in time ran, where 329 of 888 had expired. With 2 s left, five cold processes on five cores stored no cut in time, so that try showed nothing. At 500 a second in four simulated regions, three cuts with blocks were final after an epoch's last, and now none is. A forecast of 96 overloaded validators was the same to the millisecond with and without the voters' new checks.

**Cost.** A queued deployment has one more receipt and one record. Each cut prices up to half a cut of the queue again, whether or not those then run. With heavy calls of 4,000 bytes that took a cut from 8.8 to 10.8 million ticks, past `BenchesTest`'s bound, so a turn now ends after 128 KiB of heavy calls' arguments. The effect on rate has not been measured by itself. The load's audit at first took the first receipt for the run, and reported false violations: every reader of a stream must pass over it.

**Left.** `Orphans` and the lane's second tries stay while rules 7 run, and for entries that came without their program. [The promises](../docs/promises.md#final-blocks) say which deadlines do not wait.
