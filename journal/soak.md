# The soak

## The problem

Short runs cannot show slow growth, and never prune. No budget prunes the last hour's receipts, so half an hour could not either. `historyCeilingMiB` brings that down to 20 minutes.
An audit needs all of its run's receipts, so one long load cannot be audited once it has pruned. `tools/soak` sends legs of three minutes. Each rises for 30 s as the last falls, so the rate stays level, and each is audited as it ends.

## The run

`c85f6f3f`, one run on one machine: four validators and a follower on one core each, the regions' delays, 2 million purses, and 5,000 services deployments a second for 36 minutes. `historyMiB` and `historyCeilingMiB` were 256, and all else as usual.
All twelve audits were clean, no node halted, and all pruned, from minute 20 on.

| Legs | Sent | Unserved | Each leg's p99 after its rise, in ms |
|---|---|---|---|
| 1 to 9 | 8,117,910 | 0 | 823, 521, 559, 675, 649, 785, 593, 674, 819 |
| 10, which ends the first 30 minutes | 901,990 | 0 | **2,098** |
| 11 and 12 | 1,881,490 | **135,248** | 26,012, and for ever |

**The end was disturbed, so the tool reported a failure.** The generator's three cores also ran the audits from minute 9, and [an archive's fill](followers.md#archives) from minute 18, which got full priority at minute 28.
From minute 31 another test shared two validators' cores. In the last leg work stood in the generator's own queues for 8.3 s at the median, while the validators' queues stayed short.
The median wait was back near 500 ms in the last 30 s. So the cause was probably the starved generator, and not the network's age. [The repeat](#the-repeat) bears that out.

The least and the most of any validator, sampled every 10 s, in MiB:

| Minutes | Resident | Heap after a collection | Open files | Disk | Of that, history | State |
|---|---|---|---|---|---|---|
| 6 to 12 | 873 to 1,409 | 371 to 646 | 208 to 385 | 1,489 to 2,522 | 703 to 1,409 | 581 to 897 |
| 12 to 18 | 942 to 1,603 | 397 to 965 | 230 to 413 | 2,367 to 3,219 | 1,429 to 2,135 | 623 to 897 |
| 18 to 24 | 889 to 1,611 | 350 to 1,016 | 224 to 435 | 3,051 to 3,655 | 2,155 to 2,439 | 618 to 920 |
| 24 to 30 | 961 to 1,508 | 409 to 681 | 227 to 416 | 3,293 to 3,647 | 2,424 to 2,438 | 629 to 881 |
| 30 to 36, disturbed | 926 to 1,489 | 345 to 805 | 203 to 379 | 2,967 to 3,693 | 2,307 to 2,441 | 420 to 921 |

From minute 18 to 36 the follower took 896 to 1,235 MiB of memory, and at most 4,543 of disk. Its feed is about 1,000 of that.

- The heap's floor seemed to rise by 6 MiB a minute for the first quarter of an hour, and then stopped. Two full collections, forced on one validator, left 350 MiB at minute 18 and 345 at minute 33. Each paused it for 0.45 s.
- History's catalogs had not levelled off: their floor was 102, 116 and 119 MiB in the last three rows, and they ended at 143, with 254 at the peak. Sixteen minutes of pruning is less than one turn of the history.

## The repeat

The same commit ran again with new seeds, and the tool passed. None went unserved, all twelve audits were clean, and all five nodes pruned. The legs' p99s were 566 to 1,019 ms, though another test shared its cores for the first quarter of an hour.
A validator's resident memory peaked at 1,960 MiB, and was 958 to 1,577 from minute 24 on. Its disk then stayed between 2,982 and 3,702 MiB. The catalogs again grew a little, and ended near 150.
That is no leak. A catalog keeps a pruned volume's entries until it is merged again or all its volumes have gone. In `CatalogsTest.catalogsLevelOffWhileHistoryIsPruned`, their peak in eight turns of a history of about 128 volumes was 33, 46 and then always 63 KB.
