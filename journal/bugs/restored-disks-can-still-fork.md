# Restored disks can fork history if over half are restored, or a third and operators `resume`

- Ids: K4
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: [`RestoredDisksTest.imagesOfEveryDiskBeginNoSecondHistory`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java)

**Seen.** Restored disks fork history if over half are restored while the rest are silent, or if a third are and operators `resume` or set `outwaitSilence`. Images and `rsync -c` restores go unnoticed.

**Cause.** A restored validator has forgotten its later votes, and cannot always tell. See [journal/trusting-a-disk.md](../trusting-a-disk.md), [docs/promises.md](../../docs/promises.md).

**Why there is no fix.** Images of every disk, started on rebooted machines, are byte for byte a power cut at the moment of the images. A network that survives a power cut must go on from them. Only memory that outlasts both, such as a signer that keeps its last vote, could tell.
`resume` and `outwaitSilence` exist to accept that risk, [in exchange for going on](restart-of-many-needs-resume.md).

A folder that a moved key left behind, on a machine that has stayed up, now counts as resumed if it is started again.

**Reopened.** A model reviewer found that the argument against any fix falls short: it holds for images of every disk, but not for `rsync -c` on machines that stayed up.
