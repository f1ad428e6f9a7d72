# An image of an archive's disk took the original's hold

- Ids: none
- Status: fixed
- Found by: a model, by reading
- Test: [`BootTest`](../../network/node/src/test/java/tollgate/node/host/BootTest.java)

**Seen** on real processes. An archive stops. An image of its disk is mounted at the same path, and runs for two minutes. The original then returns, and lacks the cuts from 39 to 57 for good.

**Cause.** A run takes over [the hold](../holding-cuts.md) of its folder's last run. A folder was known by its path and inode, which an image repeats.

**Fix.** It is also known by its device and the machine's boot. If those cannot be read, it takes nothing over.

**Cost.** A reboot looks like an image. So after one, the archive's old hold stays until its 1 GiB is spent.

**Limits.** An image that replaces the original on the same device within one boot counts as a restored disk, and inherits the hold. So does a clone of a running machine's memory.

**Rejected.** Never to take a hold over. Every restart of an archive would then cost each source 1 GiB.
