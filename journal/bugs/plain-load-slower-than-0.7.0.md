# At 833 plain deployments a second, starved validators wait longer than those of 0.7.0

- Ids: none
- Status: open
- Found by: a model developer, timing release 0.8.0
- Test: none. It compares the times of two releases on real cores
- Meanwhile: keep CPU to spare

**Seen.** [Twelve validators that shared their cores](../the-wait-on-real-machines.md) had p99s of 778 and 1,235 ms, against 662 and 1,015 for 0.7.0. The plain ledger alone is [5 to 6% dearer](../cost-of-0.8.0.md).

**Cause.** Not known. Rules 8 reserve room and keep labels, and crews send more copies.

**To try.** Turn off crews, priorities and the compiler's options one at a time, on 16 validators.
