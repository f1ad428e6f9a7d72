# On very thin links a burst takes several times as long as sending it

- Ids: none
- Status: open
- Found by: a model developer, in the simulator
- Test: [`ThinLinksTest.soIsOneOnThinnerLinks`](../../network/consensus/src/test/java/tollgate/consensus/ThinLinksTest.java)
- Exposed: validators that can send under about 4 Mbit/s, in a burst of megabytes
- Meanwhile: give validators 10 Mbit/s or more. The stall ends by itself

This is what is left of [a tester's find](burst-on-thin-links.md). With 300 KB a second for each of four validators, a burst that takes 19 s to send is served after 19 to 104 s. With 500 KB, one simulated run in about 50 still has a silence of 17 s, where sending takes 12.

**Cause.** A voter asks one peer for what is on its way from another, and a leader attaches blocks to a cut before it knows that its links are thin. Votes wait behind those copies.

**Tried.** Never attaching large blocks took the worst wait at 500 KB from 33 s to 24 s, and did not help at 300 KB. It would let a lane that withholds large blocks add a fetch to every view, on any links.
An owner that refuses all requests for its own blocks while it has a backlog gained nothing.
