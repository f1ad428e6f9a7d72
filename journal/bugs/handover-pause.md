# A change of committee stops receipts for over 2 s in a large or busy network

- Ids: N22
- Status: fixed
- Found by: a model developer, on real validators
- Test: [`ChangingCommitteeTest.norDoesOneWhoseStepsTakeTwiceAsLong`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java)

**How it shows.** Silences of 3.6 and 4.2 s on 300 validators with about a core each. The witness measured nine handovers on 13, with 2 million purses and 833 deployments a second, on 32 shared cores:

| Seconds, from the logs | Load average about 30 | Over 100 |
|---|---|---|
| Saving the last state | 0.15 to 0.35 | 0.2 to 0.75 |
| Closing, and making the next validator | up to 0.15 | 0.07 to 0.55 |
| Opening the ledger | about 0.1 | 0.07 to 0.4 |
| Hearing a quorum | about 0.1 | 0.1 to 0.2 |
| The whole silence, which ends with the first cut's receipts | 0.95, 1.0, 1.3 and 1.9 | 1.7, 1.9, 1.9, 2.3 and 2.7 |

One of eight handovers in [the witness's whole runs](fault-tests-loosened.md) broke its bound, with 2,175 ms at a load average of 103.

**Cause.** A handover is a restart inside the process. Its steps come one after another, and each grows as cores get scarce. None is most of it.

**What was mended.** Before it saved the last state, a validator synced its vote log and its archive, which it had just done to sign that state. Other jobs got ahead of the save meanwhile. One that has signed now skips both.
In the simulator, with eight seeds, steps of 250 ms gave a silence of 2.4 to 3.8 s, and now 1.1 to 1.7. Steps of 500 ms gave 7.2 to 9.5 s, and now 3.1 to 4.1. There a sync is as slow as any other step, so real validators will gain less. They were not measured again.

**Wrong guesses.** That the first term is lost, because links come up before consensus takes frames: no first leader was skipped in those nine, though twice one validator voted for it. That keys are checked again: a cache gained nothing.

Syncing history and naming the snapshot remain, and then opening it. Leaving out the first as well would gain 0.2 s of those 1.2, and could lose receipts.

**Fix.** The ledger, the API and the links stay open, and the state is saved behind the next epoch's first cuts. The test passes with its limit and steps unchanged. See [the design and its figures](../changing-the-committee-in-place.md).
