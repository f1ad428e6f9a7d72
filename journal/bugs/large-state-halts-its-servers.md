# Past 30 GiB of state, one returning validator halts every peer that it asks

- Ids: `scale/large-state-halts-its-servers`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`HearsayTest.aHeadThatNoFrameHoldsComesInSlices`](../../tools/sim/src/test/java/tollgate/sim/stories/HearsayTest.java), [`PeersTest.aReplyThatNoFrameHoldsFailsOnlyItself`](../../network/validator/src/test/java/tollgate/validator/peers/PeersTest.java)

**Steps.** Kill one validator of four. Deploy services that each keep 64 KB, up to 10.6 GiB. Start it again. `run` picks nonces whose keys cluster in the tree, as any user can. `run-plain` uses ordinary keys: one founder holds 30.5 GiB, a follower starts, and a validator joins. Both take over five minutes.

**Expected.** It fetches the state.

**Seen.** All three peers exit with 70 within two seconds: "invariant broken: a frame fits the limit". In `run-plain` the follower fetches nothing, and the joiner halts the founder. So at that size no disk can be replaced, and no one can join.

**Cause** in 0.6.0, confirmed by the log and the predicted sizes. network/validator/src/main/java/tollgate/validator/snapshot/Source.java:21 sends the whole manifest as one piece. At 32 bytes a chunk, it passes a frame's 4 MiB at about 130,000 chunks. network/node/src/main/java/tollgate/node/link/Mesh.java:224 then halts.

**Fix.** A reply that no frame holds fails only itself. A head that is too long goes in slices from one server, each with its own timeout, up to a total that follows the heap.

**Cost.** A new kind of frame, 0x49. Release 0.6.0 cannot fetch such a state, and still halts if it is asked for one.
