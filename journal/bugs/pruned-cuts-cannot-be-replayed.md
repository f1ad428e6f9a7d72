# Cuts that everyone has pruned are lost, and a network that lacks some cannot be replayed

- Ids: K10
- Status: no fix
- Found by: a model, reading the records of 0.6.0
- Test: [`LastCopyTest.aListedArchiveThatKeepsUpHoldsNothingThoughItRestarts`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java) shows a late archive's gap
- Exposed: a network that was founded before 0.6.0, or ran with no archive. One whose every archive was away for over 1 GiB of cuts, or while its sources' disks were short
- Meanwhile: start two archives with the network

**Seen.** An archive keeps the warning `missing-cuts`, and `replay` exits with 1 at the first cut that no one has. The receipts of those heights are not affected.

**Why there is no fix.** A replay needs each deployment's bytes. Releases before 0.6.0 deleted them within two minutes, and kept only hashes and results, from which they cannot be computed.
For an absent archive, any [hold](../holding-cuts.md) must end before the disk is full. The only other way is to stop the network, and then one follower could halt it.

**What could be built.** A replay could start from a certified snapshot above the gap. That would be a new feature, and would check nothing below.
