# After a restart of most validators, the network can wait for `resume` though a quorum is whole

- Ids: K19
- Status: no fix
- Found by: a model, reading the records of 0.6.0
- Test: [`RestoredDisksTest.aQuorumComesBackFromAPowerCutWithNoOperator`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java)

**Seen.** After a restart of most validators, the network halts until operators `resume` if over a tenth are down or wiped: 1 of 4, or 31 of 300. 0.5.0 went on by itself. It waits even when all run and a quorum has whole disks: five of seven, beside two that are lost. A joiner that starts after its handover without `--format` counts as restarted.

**Cause.** Restarted validators wait for their peers, in case their own disks were restored. See [journal/trusting-a-disk.md](../trusting-a-disk.md), [README.md](../../README.md).

**Why there is no fix.** After a power cut, three whole disks and a dead validator have the same bytes and messages as two restored disks, one that was away, and a dead witness. To go on in the first case is to [fork](restored-disks-can-still-fork.md) in the second. A lost disk knows no more than a dead validator, so its answer changes nothing.

**What failed.** Trusting disks [on machines that stayed up](../trusting-a-disk.md#machines-that-stayed-up). It reopened the fork, and the argument shows why: if the two keys voted meanwhile on other machines, these machines' memory is the same in both cases too.

**Weighed for 0.9.0: a counter that no image holds,** such as a TPM's. That would tell the cases apart, but only on machines that have one. A virtual machine's is a file, which is restored with its disk, so it would reopen the fork just where images are used. An outside signer that remembers the last vote moves the question to its own disk. Neither was built.
