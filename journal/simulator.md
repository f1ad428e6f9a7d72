# The simulator, and what it found

## The problem

The rules for coming back are subtle, and a real cluster visits a few dozen fault histories in an hour. The validator was
written over ports for clock, links and disk so that one thread could run thousands.

## Choices

- **Judge votes, and not only outcomes.** A missing sync needs a power cut, a changed vote and a second quorum before it forks.
  The changed vote alone is common, so the referee reads every vote that an honest validator sends.
- **End with the real audit.** The checks of money and auctions are those of real runs, so they are written once. That moved the
  simulator under `tools`, below the workload.
- **Liars are the real code behind a false mouth.** No product class knows of them. Planted bugs are likewise one changed line in a
  copy of the source.
- **A few kinds of fault for each seed**, and not all eighteen thinly, so that some seeds are nothing but wipes.

## Bugs found

| Found by | Bug | Fix |
|---|---|---|
| Planted drift, 13 of the first 600 seeds | State that went bad between two cuts was read under the last certified checkpoint. A client would have refused the proof, but holdings and dry runs have none | A read first checks that the store's root is the checkpoint's |
| Twins, one seed in 2,500 | Liars who vote but never answer kept a restarted validator out for ever. The network did not stall, so it never trusted its log, and the honest peers were one short of a quorum | After 2 s, a validator that is not lost sets its fence with one answer less |
| A liar written for that bug, seed 1195 of 3,000 | The fix was too narrow: two that restarted together each waited for the other to be ready | Any answer but `lost` counts for that |
| A unit test of history | Heights and topics shared one space of fingerprints, so a collision made a whole volume look damaged, and it was thrown away | One bit sets them apart |

No run has shown a fork, a double vote or a lost receipt.

## Planted bugs

Each hunt runs the seeds of up to five validators that draw the fault in question.

| Bug | First found at seed |
|---|---|
| A merge that skips a purse | 6 |
| A lost disk votes without a fence | 26 |
| No sync before a vote | 36 |
| A quorum one short | 166 |

Two wrong guesses:

- We first planted "no fence" as a fence of zero, and 60 seeds did not find it. A validator still waits for a new finalization before it
  is ready, and by then the views in which it had voted have nearly always closed. So the fence's arithmetic rests on its argument and
  on consensus's own tests, and not on this simulator.
- The nemesis first took its limit of faults from the committee. With a quorum one short it then allowed itself two wipes of four, and
  reported a stall that was its own doing. It now does that sum itself.
