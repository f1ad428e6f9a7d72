# Restored disks can fork history if over half are restored, or a third and operators `resume`

- Ids: K4
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: none yet

**Seen.** Restored disks fork history if over half are restored while the rest are silent, or if a third are and operators `resume` or set `outwaitSilence`. Images and `rsync -c` restores go unnoticed.

**Cause.** A restored validator has forgotten its later votes, and cannot always tell. See [journal/trusting-a-disk.md](../trusting-a-disk.md), [docs/promises.md](../../docs/promises.md).
