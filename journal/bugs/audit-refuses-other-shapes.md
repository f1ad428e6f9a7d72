# The audit called no run with other shapes clean

- Ids: none
- Status: fixed
- Found by: a model developer
- Test: [`ShapesTest`](../../tools/load/src/test/java/tollgate/load/audit/ShapesTest.java)

**Seen.** Once [the audit compared a record with its plan](checkers-say-clean.md), every run of `load --beside` differed from it. No release had this.

**Cause and fix.** The other shapes were numbered after the workload, so the record was never in the plan's order. All are now numbered in the order of their times.
