# The command of 0.5.0 shows too low a deposit, and its clients cannot read cuts with refusals of assets

- Ids: K16
- Status: no fix
- Found by: a model, reading the records of 0.6.0
- Test: none: the fault is in released builds
- Exposed: users of the command and the libraries of 0.5.0, under rules 6 or later
- Meanwhile: use this release's

**Seen.** 0.5.0's command shows too low a deposit (53, then 54), and its clients cannot decode cuts with asset refusals. 0.3.0's `verify` and `audit` give wrong verdicts.

**Cause.** That release predates rules 6. See [CHANGELOG.md](../../CHANGELOG.md), [journal/bugs/tools-of-0.3.0.md](tools-of-0.3.0.md).

**Why no fix.** No change here can reach those builds. The refusals that they cannot read are in certified receipts, so no validator can give them in another form, and the deposit that they leave out is part of rules that are in force.
