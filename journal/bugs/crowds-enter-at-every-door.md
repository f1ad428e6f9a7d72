# After an outage, every door let its whole crowd in

- Ids: none
- Status: fixed
- Found by: a model developer, from [the runs with a power cut](../power-cut-on-real-machines.md)
- Test: [`WideBacklogTest.afterAnOutageTheCrowdsAtAllDoorsDoNotEnterAtOnce`](../../network/validator/src/test/java/tollgate/validator/door/WideBacklogTest.java)

**How it showed.** For 20 s after 96 validators had come back, ordering took 1.6 to 4.6 s, and they ran cuts for over half of the time while clients got under 2,000 receipts a second.

**Cause.** A door guesses what the others have taken from its own part of what was lately certified. After an outage that is nothing, so each took itself for the only one. We infer that those cuts then held copies and expired deployments: the runs' samples were not kept.

**Fix.** A door that has just opened keeps to a part of the room, which grows with what it has had certified. Committees of four are as before. In the simulator, with 40 validators at a third of their speed, the first seconds' median wait for what was new fell from 3.4 s to 1.1, on one seed. On 96 real ones, ordering then took 1.2 s in the first five seconds, and under 0.7 s from there on. That build also started sooner.

**The same kind.** At a change of committee each door forgot the rate, and began again from its least room, which is a third of what 10,000 a second need. It now keeps its measures (`BacklogTest.aNewCommitteesDoorKnowsTheRate`).
