# When a third fail at full load, the slowest survivor sets the rate

- Ids: none
- Status: open
- Found by: [runs on 300 validators](../full-load-faults-on-real-machines.md)
- Test: [`LeapsTest`](../../tools/sim/src/test/java/tollgate/sim/stories/LeapsTest.java) has the causes that were found. [`SlowMachinesTest.itWouldBeBetterIfItWentOnAtTheOthers`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowMachinesTest.java) is expected to fail
- Meanwhile: keep cores to spare, and replace machines that show `catching-up` under the usual load

**Seen.** 99 of 300 were killed at 10,000 a second, on noisy hosts. No receipt came for 19 s, and then the network carried about 3,000 a second until they were back.

**Cause.** Every survivor's vote was needed. One had begun to fetch a snapshot seconds before the kill, and 21 MiB took it 19 s. Afterwards the slowest machine set the rate.

**Since then.** [Leaps were slow](../leaps.md#why-those-fetches-were-slow) because they came from far servers, behind old receipts. That is mended, and a validator that has lately leapt keeps its ledger while it is near the present. On one machine the silence is 2 to 3 s. In one run on 300, on calmer hosts, it was 0.25 s. But one starved host still held the network to about 7,500 a second, and the rest of the load was shed.

**Why it stays.** A full receipt says that 201 validators computed it. With 201 left, each must. Every way round that gives up the promise:

| Way | Why not |
|---|---|
| A slow member signs what 102 have computed | Then 102 who lie or drift alike make a full certificate, with honest help. Leaps, snapshots and handovers rest on those, so the wrong state would spread to all, and no one would be left to differ. Today such a split stops certificates, and 16 cuts later short receipts too. And the signer would lack the receipts that [it owes](../the-last-copy.md) |
| It leaps to what 102 have signed, and signs what it runs from there | The same one step later, since each checkpoint speaks for all before it |
| Short receipts carry the users, and it follows by leaps | A leap needs a full certificate ahead of it, and there is none without this very validator. So it would fall behind without bound, while the others held every uncertified cut in memory, in no history and no snapshot |

So what can be asked is that the network carries what that survivor can run. In the last run on 300 it ran cuts nearly all of the time: about nine a second, at 109 ms each. With 19 simulated validators of uneven speeds, six of them killed, the network carried 0.88 to 0.89 of the load from the fifth second on, and more during their return. The slowest could run 0.89. We take the waits of over 20 s during the real return for those of deployments that had been shed, and were served as retries.

**On 0.9.0,** with 99 of 300 away, 0.4% went unserved, and the slowest survivor ran cuts 96% of the time. **Their return was worse:** for ten seconds the network carried about 6,000 a second, while the median survivor ran cuts a third of the time.
All 201 were still needed, and the slowest of them were merging changes for the leaps of the 99. That took 19 to 39% of a core on four of the six slowest, and their collectors' share rose from about 3% to 13 to 21%. Ordering also went from 0.8 s to 1.8, for a cause that was not found. No result was held back for slower members.

**To try.** A validator whose own cuts queue could decline to merge, so that the asker goes to a quicker one. It was not built: where all are equally full all would decline, and the simulator charges nothing for serving, so it could not show the gain.
