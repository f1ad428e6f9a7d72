# One heavy term stops the collector for everyone

- Ids: `proofs/collector-stuck`
- Status: fixed
- Found by: a model tester, with a fuzzer
- Test: [`CollectorTest.aTermThatTakesACutsWholeShareToLoadStopsNoOne`](../../calculus/machine/src/test/java/tollgate/machine/CollectorTest.java)

**How it showed.** After a stranger's receive of 4 MB went out of reach, no one's unreachable tokens went home.

**Cause.** Loading that receive took the cut's whole share, so there was no time to drop it. Its name stayed the oldest suspect, and every cut began with it.

**Fix (rules 5).** A name that was examined loses at least one term, whatever the examination took. A name that is not finished goes to the back of the queue.
A network that is stuck goes on at the switch.

**Cost.** A cut can overrun the collector's share by one drop.
