# The command of 0.5.0 shows too low a deposit, and its clients cannot read cuts with refusals of assets

- Ids: K16
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: none yet

**Seen.** 0.5.0's command shows too low a deposit (53, then 54), and its clients cannot decode cuts with asset refusals. 0.3.0's `verify` and `audit` give wrong verdicts.

**Cause.** That release predates rules 6. See [CHANGELOG.md](../../CHANGELOG.md), [journal/bugs/tools-of-0.3.0.md](tools-of-0.3.0.md).
