# Links of 2 s each way gave no receipts, though 10 s is allowed

- Ids: `timing/N43-slow-links`, N43
- Status: fixed
- Found by: a model developer in the simulator, and a model tester on real validators
- Test: [`SlowLinksTest.receiptsComeWithinTwentyJourneysAndKeepComing`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowLinksTest.java)

**How it showed.** Four validators behind proxies that added 2 s each way gave no receipt in 45 s. In the simulator, 4 or 13 gave none in 160 s at 4 s, or in 400 s at 10 s.

**Cause.** Timeouts grew only by a step for each failed term, and to ten times at most, which is short of a round of votes at 10 s. The rule against a leader that holds time back by 5 s did not stretch at all, and on slow links
every cut is older than that before it is final.

**Fix.** Timeouts follow a measurement. Once nothing has been final for 1.2 s, `RoundTrips` probes every peer, and goes on while a quorum's round trip is over 300 ms. All of the pacemaker's timeouts stretch in proportion, up to a round trip of 30 s.
The probe is an ordinary question whose nonce holds the time, so older releases answer it. Peers whom a quorum can spare cannot lengthen the figure. Liars can shorten it, which leaves the quickest honest peers' figure and the blind steps.

In the simulator the first receipt comes after 8 to 14 journeys: 16 s at 2 s, and 83 to 133 s at 10 s. On four real validators receipts came from 15 s on at 2 s each way, where 0.4.0 gave none, and from 61 s on at 10 s.

**What did not work.** The clocks' polls could not serve: they share one nonce, so with several under way an answer is matched to the wrong one.
The first real run at 10 s showed no receipt in 240 s. Its script signed a new payment for each try, and the door turns away a window that opens after the ledger's time. The second sent the same bytes again, as the clients do.

**Cost.** During a stall each validator sends up to 100 more questions a second. While links are slow a dead leader takes longer to replace. A validator is still `stale` whenever no cut has come for 5 s, and its ledger's time
trails by several journeys, so clients must send again and sign long windows. Balances are withheld while that time is over 10 s old. Until a quorum runs this release, the old timeouts still end terms.
