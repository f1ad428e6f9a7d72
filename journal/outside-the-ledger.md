# What a deployment costs outside the ledger

**Problem.** Signatures, decoding, HTTP, admission and links take about 55 of a call's 130 µs on one core, and the collector stops a validator for 35 to 70 ms every second or two.

**Method.** Four validators of one core, with the regions' delays and 2 million purses, at 6,000 service calls a second. The machine was shared, and like validators differed by 3%. So a change was switched on in one validator of the same network, or read off its own part of a profile. Each figure is one run. Only the profiled runs were audited, and they were clean.

The profile is flat. Outside signatures and pairings, no method of ours takes 2 µs.

## Kept

| Change | By itself |
|---|---|
| A use of a cached value notes its time, and relinks nothing (`Recent`). Each signature had written to three old objects | Dirty cards in a collection, from 31,600 to 17,800. Their scan, from 17 ms to 11. The pause, from 77 to 66 |
| A cut that has run lets go of its decoded deployments, and the checking thread sums up each block | The pause, from 66 to 63, which is near the noise. Three walks over all entries leave the loop |
| Blocks that are not final gather up to 64 signatures, and not 16, within the same 10 ms | In `SignatureBench`, 11.2 µs in batches of 20 and 8.6 in batches of 75. Four validators' blocks are large anyway, so this is for large committees, where it was not measured |
| The loop warms a cut's rows together, and keeps one object for each deployment under way in place of four | Its bookkeeping, from 4.6 µs to 3.6 |

The first was measured with a second chance in place of exact order. That would have let a cut load a program twice, so the order is now exact, and mended only when something must go.

## Not kept

| Tried | Result |
|---|---|
| Promoting at the first collection (`MaxTenuringThreshold=0`) | The median pause fell from 68 ms to 41, but marking took 1.4 µs more, and the process 3% more. Spare CPU matters more at scale |
| Promoting late (15) | Longer pauses, and no less CPU |
| Regions of 4 MB, with cards of 128 bytes | Nothing |
| Full inlining on one core | 3% less in the validator's own threads, and 21 s more of compiling in the first two minutes |
| Earlier reports to the optimiser from methods that run once a cut | 1 to 2%, within the noise. A tenth of the samples in the first minute are in such methods |
| No bounds checks in vectors | Nothing |
| Keys' tables of five, six or seven teeth; a larger one for the base; unrolled loads | 9.9 µs became 9.1 to 9.4 at best, for 3.6 times the memory. By count of operations it should have been a quarter: the larger tables miss the cache |
| Gathering 64 submissions at the door, and not 16 | Nothing |
| Ending that gathering as long before the lane's next block as recent checks took. On 300 real validators it waits up to 20 ms for company that seldom comes | It feeds itself: a slow question to the ledger ends the gathering, which asks more questions. `RunningHandoverTest` failed, with receipts after 1.1 to 1.5 s. Skipping it only where batches hold one was not tried |

## What is left

- **A pause follows the young generation's size, and its CPU hardly does.** With 150 MB it was 37 ms and 5.4 µs, and with 320 MB it was 67 ms and 4.3 to 5.3. Of the 29 MB that the larger one copied, about 17 were new state, copied twice, and 11 were deployments and receipts in flight.
- **In a heap that has just grown, a third of a pause is the kernel's,** probably for fresh pages.
- **The door's question to the ledger waits behind a cut.** It cannot be skipped for known payers, since it is also what stops a flood of old deployments.
- **Deployments are still decoded into about 45 objects.** The ledger reads nearly all of them, so keeping only the bytes would move the decoding to the thread that is the limit. Flat blocks need the ledger to read them flat.
- **Half of HTTP's 8 µs is by the request,** at 15 deployments to one. It falls as the rate rises.
- **Signatures take 13 µs, against a floor of 3.7.** With a table, products and squares are 46% of the time, sums 13% and loading entries 17%.
