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

**Tried in 0.7.0.** I looked for a loss that needs no such assumption, in the model of consensus with a fixed cost for each deployment and cuts for four cores. Four validators carried 4,493 of 4,500 a second, 4,795 of 7,000 and 4,833 of 10,000.
The model of the doors also keeps its whole capacity at five times the limit. By reading, a door sheds before it asks the `execute` thread anything. So neither ordering nor admission loses it, and neither model gives a test that fails.
Sixteen validators did [lose leaders](waits-near-the-limit.md) past the limit, which is mended. Real cores were not measured again: the only machine had a load of over 100 on 32 cores.
