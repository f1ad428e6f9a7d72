# What 0.7.0 lost in the ledger

**The problem.** At 8,000 calls a second on one core, 0.7.0 was slower than 0.6.0 in each of three pairs of runs, and took 7% more CPU.

**Method.** `bench ledger --contracts services --purses 500000 --rate 8000 --seconds 90`, on one core, under the flight recorder, once for each build. The machine was overloaded, and the rates of like builds differed by a third. So only shares of the samples in `Ledger.apply` are given. The rest of the validator was not profiled.

No one change explains the loss. These grew most:

| Share, in % | 0.6.0 | 0.7.0 | What it does |
|---|---|---|---|
| `DirectCalls.progressWith` | 1.5 | 3.6 | If any deployment of a cut had news in two parts, every call was charged a second time, with its bill no longer in the processor's cache |
| `Bystanders.addTo` | 0 | 1.5 | Builds a set for each receipt, to find purses that only legs name |
| `Records.slot` | 2.5 | 3.5 | Finds services' records, now kept labels too |
| `Pricing.hasPurse` | 0 | 1.3 | Reads a payee's balance alone. Some of this may only have moved here |
| `Legs.storing` | 0 | 1.0 | Keeps each receipt's legs |

| Change | Share before | After | Kept |
|---|---|---|---|
| Charge again only the calls that had several parts. Receipts are the same | 3.1 | 1.3 | Yes |
| Search a short receipt's lists in place of the set | 1.6 | 1.0 | No: a second way to the same answer, for a gain near the noise |
