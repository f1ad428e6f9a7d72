# On saturated cores, faults within the limit break both bounds on time

- Ids: K35
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: [`ChangingCommitteeTest.norDoesOneOnMachinesTwiceAsStarved`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java), expected to fail

**Seen.** On saturated cores, faults within the limit gave silences of 5.3 s and p99s of 5.4 s, which breaks both promised bounds. Six kinds of round that broke one were never rerun with free cores.

**Cause.** Not confirmed. See [journal/promises-checked.md](../promises-checked.md).

**Reproduced, beside a control.** The witness ran on `843d09ab` with seed 90113: four validators of 1 GiB and 50 deployments a second, all on three cores. The starved run shared those with 18 busy loops. Times are in ms.

| Cores | Round | Longest silence | p99 | Ready after |
|---|---|---|---|---|
| Its own | `tear` | 897 | 504 | 8,308 |
| | `corrupt` | 622 | 641 | 7,985 |
| | `kill-recovering` | 861 | 1,266 | 11,634 |
| | `rollback-with-mark` | 732 | 617 | 8,278 |
| | `handover-missed` | 1,073 | 607 | 9,492 |
| | `handover-cut-off` | 1,223 | 1,616 | 3,624 |
| Starved | `tear` | **3,944** | **4,566** | **Not in time,** which ended the run |

So the six rounds keep every bound on cores of their own, though on four validators at 50 a second, and not eight at 300. The witness still called that run not clean, as no deployment fell due in a pause of 9 ms.
Starving alone broke all three bounds. The returning validator had 12% of a core, and was making progress.

**Not fixed.** The test starves the simulator's validators at a handover. At first the bound held with jobs of 60 ms, and broke with 100 ms.
After 0.9.0's work on speed it holds with 100 ms on each of twelve seeds, with silences of 0.9 to 1.6 s, and `norDoesOneOnStarvedMachines` demands that. Which change did it was not traced.
On the test's seed, jobs of 130 ms give a silence of 1.9 s, 160 ms give 3.4 s, and 200 ms give 3.6 s, so the test now takes 200 ms. The starved run on real cores was not repeated.
