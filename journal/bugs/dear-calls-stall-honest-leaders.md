# A liar's small calls of a program with many names make every payment wait

- Ids: `liars/dear-calls-stall-honest-leaders`
- Status: open
- Found by: a model tester, on real validators of one core, on a crowded machine
- Test: none yet. The simulator has a cost for signatures, and none for making a call
- Meanwhile: remove the liar from the committee

One liar of four filled its lane with copies of an unfunded deployment, whose program publishes 64 labels. The median wait went from 0.1 s to 8 and 10 s, in two runs. With one label it was 1.2 s. It was not run on 0.8.0.

**Cause, by reading.** [A block's cost](../sharing-by-cost.md) counts only signatures and bytes. Each entry makes its labels and compares them in pairs, once when its block is checked and again as its cut runs, before it is found to be a copy or unfunded.

**To try.** Drop copies and unfunded payers before a call is made, count a header's entries in the cost, and hold back a lane that ships what no honest door admits.
