# Validators of several cores carry less once they are offered too much

- Ids: K46
- Status: open
- Found by: a model developer, on [four validators of six cores](../six-cores.md)
- Test: none, for the reason below
- Meanwhile: stay under 30,000 a second

**Seen.** They have carried 30,000 a second, but only 26,620 when offered 38,000. Of three later runs at 34,000, two kept up, and one with a late generator carried 24,885.

**Cause.** The `execute` thread is full, and an overload makes each deployment dearer for it. The delayed queue, the door's questions and look-ups of receipts all grew.

**Why it has no test.** The cause that could be counted, the imports that a cut looks up for those who wait, is bounded from rules 6. What is left is threads' time, which moves with the host.
The simulator charges only the costs that it is told, so a test there would fail by its own assumption.
