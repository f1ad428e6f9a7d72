# After a restart of most validators, the network can wait for `resume` though a quorum is whole

- Ids: K19
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: none yet

**Seen.** After a restart of most validators, the network halts until operators `resume` if over a tenth are down or wiped: 1 of 4, or 31 of 300. 0.5.0 went on by itself. It waits even when all run and a quorum has whole disks: five of seven, beside two noticed copies.

**Cause.** Restarted validators wait for their peers, in case their own disks were restored. See [journal/trusting-a-disk.md](../trusting-a-disk.md), [README.md](../../README.md).
