# One queued call could halt all plain contracts for good

- Ids: none
- Status: fixed
- Found by: `ExtremeHistoriesTest`, seeds 20737, 21187, 21402 and 21717, on rules 9 before their release
- Test: [`QueueDrainsTest.runsGoOnThoughLookingAtTheCallBehindThemFillsEachCut`](../../ledger/state/src/test/java/tollgate/state/QueueDrainsTest.java)

**Seen.** In a ledger with room and tiny limits, up to 194 deployments waited and up to 33 runs stayed open, unchanged after 3,000 cuts. The standard limits reach it too: 60 short loops, and then one call that imports 18 contracts of 60 KB. No plain call or timer ran again, and nothing was paid.

**Cause.** A plain call waits until earlier runs have had their slices. Each cut read, priced and judged it again, and counted that as its work. Runs were served only in a cut that was not yet full, so when that work filled the cut, the call kept the runs from going on that it waited for. Our first guess, the limits on open runs, was wrong.

**Fix.** Whatever a call can wait for now has a sure share of a cut, as new deployments and timers already had. Prompt runs get 500,000 ticks in every cut, and long runs as much in one cut of 16.

**Cost.** A full cut that has such runs may take an eighth longer.
