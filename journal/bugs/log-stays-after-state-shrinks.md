# When the state shrinks, its log keeps the old size

- Ids: `storage/log-stays-after-state-shrinks`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`JournalTest.theLogShrinksWithTheState`](../../ledger/state/src/test/java/tollgate/state/store/JournalTest.java)

**Steps.** Deploy programs that keep 120 MiB until one deadline. Let it pass, and then make a payment every 10 s for 15 minutes.

**Expected.** The log falls to about 64 MiB or less.

**Seen.** The state has 0.1 MiB, and its log 186 MiB. On four validators with true clocks, a state of 387 MiB fell to under 1, and three minutes later the logs had settled at 389 to 512 MiB. A wiped one needed under 1.

Nothing is lost. But closing contracts gives a short disk no room back.

**Cause** in 0.6.0 (inferred). Only a new base frees the log. `ledger/state/src/main/java/tollgate/state/store/Journal.java:90` begins one after at least 16 MiB of changes, or 256 runs. Removing 32 KiB is a change of some tens of bytes, and the cleaner only marks nodes. So the base waits for 256 saves with changes: 43 minutes of steady use, and without end on an idle network.

**Fix.** A new base also begins when it would free over twice what it writes, beyond the usual gap between bases.

**Cost.** One more base, of the smaller state.
