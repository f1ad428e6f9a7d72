# A slow validator deposes a sound leader

- Ids: none
- Status: fixed in 0.8.0
- Found by: a model, on 96 real validators with noisy hosts
- Test: [`ObjectionsTest.oneThatRunsCutsLateEndsNoTerm`](../../network/consensus/src/test/java/tollgate/consensus/ObjectionsTest.java), and those that follow it

**Seen.** At 10,000 a second with no fault, objections ended six terms in 200 s. Doors began to shed load with those changes of leader.

**Cause.** A validator timed its blocks by its own clock, and laid the whole wait to the leader. That run did not record why each objected. The simulator shows three ways in which the wait is the validator's own:

| The validator | Why its block seemed left out |
|---|---|
| runs cuts 65 to 100 heights late | Its lane heard that a block was final only when that cut was handed to the ledger, at most 64 ahead |
| has frames queued for 0.9 s or more each way | The block left late, and the news came late |
| trails by 17 to 100 heights, and loses a block | It was too far behind to resend, but not to object |

**Fix.** An objection needs an [inquiry](../../network/consensus/src/main/java/tollgate/consensus/Inquiry.java) as well as the wait. Two questions follow the resent block, and their answers name a view by which the leader had its chance. The validator objects only once it has been handed that view's final cut. Each step is as slow as the validator, so no threshold says how slow is too slow.
A payload that was passed over now goes straight to the leader, ahead of later blocks, and a second passing over needs no inquiry. That does not hold after a leap or a snapshot, since an unseen cut may have held the block: a first version of this fix let a validator that kept leaping end a term. Whoever may object also resends, and a lane no longer counts blocks that decided cuts have settled.

| Option | Why not |
|---|---|
| A longer wait before objecting | A slower validator passes that too, and every censor gains the time |
| No objection from one that is unfit | A leader can make its victim unfit, by keeping cuts from it. Queued frames also make no one unfit |
| Go by the time in cuts | The censor sets it |
| Others check the objection, and time the leader themselves, as in PBFT | It would need no rationing. But a leader may rightly pass over a block that it never got, and others cannot tell that from censoring. Only the lane knows what it sent |

**Cost.** A lane with a late block sends nine small questions about every half second. The inquiry runs within the 2 s that an objection waited before, and the tests of censors pass with their bounds unchanged.

**Left.** A validator whose links lose its blocks, and carry its questions, still ends one term in a round. It cannot tell that from a censor.
