# On four validators, honest peers drop a large fetch's requests, so it fails again and again

- Ids: `scale/honest-peers-drop-a-fetchs-requests`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`HearsayTest.aPeersOtherRequestsTakeNoPlaceOfItsFetch`](../../tools/sim/src/test/java/tollgate/sim/stories/HearsayTest.java)

**Steps.** Fill four validators to 2.6 GiB, which is 14,500 chunks. Under 833 deployments a second, kill one for 110 s, and start it again.

**Expected.** One brief fetch.

**Seen.** "The fetch ended unfinished, as no peer served the rest in time", after 5, 12, 25 and 26 s. It served after 102 s. After 60 s away, two failed, and a replay took over.

**Cause** in 0.6.0, in network/validator/src/main/java/tollgate/validator. The run of 102 s had added logging, which confirmed the full queues. `snapshot/PieceWindow.java:15` lets a fetch fill all 32 places that a server has for one peer. Any other request takes one of them, probably those of `ForkWatch.java:209`, which have the same half-second beat. `peers/Peers.java:166` then drops a chunk's request with no answer. `snapshot/Transfer.java:343` drops that server as silent. Once all three are dropped, the fetch fails with 1 to 3 chunks left, and the next triples its timeout.

**Fix.** A server keeps 32 places for a peer's fetch that its other requests cannot take. For the sake of servers of 0.6.0, a fetch also asks each for at most 24 pieces.

**Cost.** At most 96 chunks are on their way, down from 128.
