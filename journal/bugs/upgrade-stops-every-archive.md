# The documented upgrade stops every archive, and loses the cuts after the switch

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`LastCopyTest.anArchiveThatStopsAtASwitchOfRulesStillGetsEveryCut`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java)

**Seen.** Four validators were upgraded in turn. Both archives, still of 0.6.0, exited at the switch. Two minutes later no one had the cuts that followed it.

**Cause.** The switch waits only for validators, the manual did not mention followers, and cuts were pruned by age alone.

**Fix.** The procedure upgrades followers first. For those who miss that, a validator that feeds anyone [holds its cuts](../holding-cuts.md) from a switch on, up to 1 GiB.

**Cost.** Up to 1 GiB of disk after each switch, which a start must read.
