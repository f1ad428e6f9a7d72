# Small disks at a high rate

## The problem

Four validators [filled the 8 GB that they shared](bugs/small-disk-fills-at-a-high-rate.md) in under three minutes. The ration knew only history. These are the parts, from one run each on four validators with 2 million purses:

| Part | Kept for | Plain, 833 a second for 7 minutes | Services, 6,000 for 3 minutes |
|---|---|---|---|
| History and its indexes | An hour | 144 MiB | 492 MiB |
| Cuts and blocks | Back to the older of two snapshots: 60 to 125 s | 24 to 33 | 191 |
| The state and its log | The same, and back to that snapshot's base | 131 to 250 | 791 |

So history takes about 440 bytes a deployment with either kind of contract, and at first it is the smaller part. The state's log also grows in bursts: a new base of 130 MB is written in 6 s, on all validators at once, whether or not the load goes on.

## The rule

Past a mark, growth of **any** of a validator's files is a debt, and the debt's share of the free space says what waits. The free space falls whoever writes, so sharing needs no rule of its own.

- The reserve has a quarter of what the logs hold, since they go on growing after the door has closed.
- The door slows ordinary deployments before the cuts stop. Both used to happen at once, which left admitted deployments unanswered, and only cuts free the logs. It still admits its share of the pace, so [a long run](bugs/one-run-halts-small-disks.md) cannot shut out payments.
- Past the mark, the older snapshot goes once a quorum has the newer. A validator whose lone snapshot is then damaged must fetch the state from its peers.
- Past the mark, receipts older than the hour go too. Their budget of 2 GiB is more than such a disk has.
- With a debt and only the reserve left, a new base waits. Keeping it in step with changes would not do, since any change writes a whole chunk.

## On real processes

Four validators of one core were offered 5,000 services a second for 150 s, and shared 3,000 MiB. That disk was simulated: a patched build was told the size less what the four folders took.
The doors closed with 247 MiB free, cuts went on, and the doors opened again at the next snapshot.

**Our first version then stalled,** though it had passed in the simulator. It lacked the last point above. A base began just as the doors closed again, and took the free space down to 70 MiB, where the last resort stopped the cuts.

**So did our second,** at 48 MiB. Its bases waited at a debt of twice the free space. By then history's debt, which had been safe when the door closed, could be over half of what was left, and validators whose bases began later wrote on.
Now all stop at the reserve.

The last run had 2,000 MiB, on busy cores that could not carry the load. A base again met the limit, and waited. The free space never fell under 95 MiB, the longest silence was 2.5 s, and a later snapshot brought it back to 280.
No audit of these runs was completed. The first found no violation in what it could check, and the others ran out of time.

**What is left.** The rate now [falls evenly](bugs/nearly-full-disk-stays-slow.md), but a base that waits frees nothing until an operator makes room, or the cuts' log does.

## What was not done

These were judged by reasoning, and not built.

| Option | Why not |
|---|---|
| Count the fall of the free space as the debt | Another program's one large file would keep a validator out for hours |
| Let logs stop the cuts at the same debt as history | A burst that outlasts the door would stop the cuts that free it. The debt would then drain at 4 KiB a second |
| Write bases less often | About a fifth less at 10,000 a second, since each is then kept longer, and a longer replay at a start |
| Prune inside the hour | [It loses promised receipts](bugs/flood-fills-disks.md). An operator may now choose it, down to 20 minutes, with `historyCeilingMiB` |
