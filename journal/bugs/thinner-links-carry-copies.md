# On very thin links a burst takes several times as long as sending it

- Ids: none
- Status: fixed
- Found by: a model developer, in the simulator
- Test: [`ThinLinksTest.soIsOneOnThinnerLinks`](../../network/consensus/src/test/java/tollgate/consensus/ThinLinksTest.java)

This was what was left of [a tester's find](burst-on-thin-links.md). With 300 KB a second for each of four validators, a burst that takes 19 s to send is served after 19 to 104 s. With 500 KB, one simulated run in about 50 still has a silence of 17 s, where sending takes 12.

**The first guess at the cause.** A voter asks one peer for what is on its way from another, and a leader attaches blocks to a cut before it knows that its links are thin. Votes wait behind those copies.

**Tried.** Never attaching large blocks took the worst wait at 500 KB from 33 s to 24 s, and did not help at 300 KB. It would let a lane that withholds large blocks add a fetch to every view, on any links.
An owner that refuses all requests for its own blocks while it has a backlog gained nothing.

**Cause.** A validator dropped any block that no cut had named within 10 s. While votes waited behind the burst nothing was named, so each threw away what had just arrived at such cost, and all of it was sent again. A trace showed it: no one asked for a block until the eleventh second.

**Fix.** A block is dropped only once 20 final cuts have also passed it over. Over 20 seeds the longest wait at 500 KB a second went from 12.0 to 20.0 s to 11.6 to 13.3, where sending takes 11.7. At 300 KB it went from 28 to 61 s, with one run of nine unserved after 70, to 19.6 to 20.4, where sending takes 19.5.
