# A flood of large history reads makes other pages of history wait, or time out

- Ids: none
- Status: open
- Found by: a model developer, on real processes
- Test: none yet
- Exposed: readers of history at a validator that is flooded
- Meanwhile: ask another validator, and limit connections for each source in front of the API

Beside 2,000 readers of large pages, other pages took 10 to 30 s or timed out. Health stayed within 0.2 s, and submissions within 0.3 s.
Answers are [reserved before they are made](../reserving-answers.md), so large ones queue behind one another.
