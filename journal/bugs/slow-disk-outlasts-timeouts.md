# A slow disk whose vote was needed gave a silence of 30 s every minute

- Ids: `record/slow-disk-outlasts-timeouts`
- Status: fixed
- Found by: a model tester
- Test: [`SlowLinksTest.soIsOneWhoseDiskIsSlow`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowLinksTest.java)

**How it showed.** One real validator of four was dead, and another's syncs took 2 s. Sound leaders were skipped again and again. In the simulator even syncs of 500 ms gave silences of 5 s.

**Cause.** Timeouts follow a quorum's round trip, but a probe touches no disk. The blind backoff got there in the end, and each burst of final cuts set it back.

**Fix.** A validator whose syncs take over 50 ms says so ahead of its answer to a probe, and twice that is added to the round trip. It gives the shorter of its last two, so a pause does not count.
The tester's script now has silences of 3 s. The first, while the timeouts adapt, was 18 s in the simulator.

**Cost.** While a quorum's disks are slow, a failed leader is replaced later in proportion, as on slow links.
