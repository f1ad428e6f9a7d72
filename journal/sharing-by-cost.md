# Sharing the pool by cost

**Problem.** What may be ordered and not yet certified was counted in bytes. A byte of P-256 signatures takes 0.45 µs to check, several times what a payment's does. So a liar could put 3.7 s of checking ahead of every payment from its lane, and twice that as a leader.

**Chosen.** In the `Allowance`, a block counts for 300 bytes for each unit of its signatures' weight, if that is more than its size. A payment counts as before, and the dearest block for about five times its bytes. The number follows from the payload alone, so leader, voter and lane agree on it, and voters can refuse a leader that orders too much.
A check yields it for nothing. A block that is not checked yet is read for it, on the loop. A voter does that only once six times the bytes would not fit.

| Option | Verdict |
|---|---|
| Count an unchecked block at the worst cost | Not built. A voter whose checks lag by 3 MB would refuse an honest leader |
| A leader takes only blocks that it has checked | Not built. It adds the check to every large block's wait, and a quick leader still buries slow voters |
| Skip the signatures of expired entries | Not built. Such an entry weighs in its cut and lends its program, so it would change results. And the liar need only use an open window |
| Hold back a lane that ships expired or unfunded entries | Not built. An honest lane ships both: after a pause, and when a purse is emptied meanwhile |
| Put the weight in a block's id | Not built. It changes the cut's format, which 0.8.0 must read |

**A wrong guess.** Counting cost was not enough. With a quick leader and voters that take 0.34 s for a block, waits were still 2.0 to 2.7 s. The leader stopped counting a cut once it had run it. It now counts it until it is certified, and so does a lane that judges whether it was owed room.

| Simulated waits, with a third of 4 and of 7 or 10 lying | |
|---|---|
| By bytes | past 5.7 s, and growing |
| By cost | 2.0 to 2.7 s |
| By cost, until certified | 0.6 to 1.0 s |

**What it costs.** By arithmetic, the pool holds about half as many passkey deployments as before, and a third as many with 16 Ed25519 signers. That binds only when over 4 or 2.7 MB of them are uncertified for each core. Ordinary payments lose nothing.

**Left.** Programs and arguments count only for their bytes. A cut's own limit, and each lane's turn in it, are still in bytes.
