# Assets

## The problem

A service could hold only the network's token. A dollar coin was a table of numbers inside one service, so no other could hold it, and two calls that spent one balance both ran, one to abort.
The aim was that any asset is a stack with a home, and that the merge refuses its joint overdrafts before anything runs.

## Where a balance lies

An account has four facts: its balance, how much services hold for it, whether it is frozen, and who paid its deposit.

| Option | For | Against |
|---|---|---|
| A third child of the state root, with leaves like the purses' | 40 bytes a balance, and the purses' proof | Its eight bytes hold one fact, so a record is needed beside it. The log's runs, the page types and the returns of changed keys all assume two children |
| Among the purses, under a hashed key | No new code in the store | Anyone can pay tokens to that key, and the purses' total is the token's supply |
| **One record of services for each account** | Snapshots, returns, followers and the undo log carry it unchanged. One proof shows all four facts | About 190 bytes, and a record's hash |

The first was the plan. Only the third was built, so the first's speed is unmeasured. Each purse also has an ordered set of its assets, written only when an account opens or closes.

## The merge is unchanged

An account's key is one more purse in a demand. `AssetDraws` gives the merge those balances, refuses draws on frozen accounts, and puts the asset and the purse back into a refusal.
So waiting, places and the oracle hold for assets with no new rule. Each draw of an asset weighs in the intake as a purse does, or a refused call would get 16 reads for the weight of one.

## Rules that the plan left open

- **An account opens when the call ends, and only if something is left there.** The first version opened it at every new home. Then each mint would have opened and closed the issuer's own.
- **A closed account's deposit goes back in the receipt of the last deployment that changed it.** That one has a receipt in the cut anyway, and the record need not keep an id.
- **The end pays the heir each asset that is a parameter.** Each has a unit of deposit from birth, in case the heir has no account. Strangers can send any number of other assets, and no deposit could cover those, so they wait for `estate<asset>`.
- **Every service that never ends has `payPublisher(asset)`**, [now `payHeir`](bugs/publisher-takes-stray-assets.md), which aborts for the assets that the service collects. Before, one `collect()` of tokens counted as a way out for everything.
- **A freeze or a thaw emits an event to its address.** At first neither showed anywhere. An event reaches every history, stream and client with no new format. Its declared work rose from 1,000 ticks to 2,864, so a call can freeze about a third as many as below.
- **The `else` of a payment still has its stack.** The compiler had marked it as moved, so a timer that met a frozen payee could only send the money back.

## Figures

**The token's path.** `tollgate bench ledger` on 500,000 purses and cores of its own, before and just after assets, in turn. The host was busy, and the spread hides any cost under about a fifth.
Plain contracts ended with the same state hash in each pair.

| Deployments a second | Seed 3511 | 3512 | 3513 |
|---|---|---|---|
| Services, before and after | 27,676 and 28,282 | 26,814 and 32,364 | 28,038 and 45,702 |
| Plain | 13,944 and 11,547 | 13,066 and 12,466 | 16,603 and 21,320 |

**A payment in an asset** took 21 to 28 µs, and the same block paying tokens 9 to 11. That is one thread's CPU for the whole ledger in memory, with 4,000 payers, cuts of 400 and three seeds, at a load average of about 200.
It writes two records in place of one more purse, and a longer receipt. Hashing each account's key once in a cut, and not at each use, gained nothing that showed through the noise.
Payees' accounts are now read together with the drawn ones. That is for a cold disk, which is unmeasured.

**The dearest cut.** `bench dearest --cold` had come to take about 100 s for each specimen, and was not cold: every opening replayed the log of its whole testbed into the cache. The testbed is now written to pages first.
The changes of a trial's own earlier cuts are still replayed. These are the 67 known specimens with no mutants, four cuts each, at the best of three runs on that busy host:

| Dearest cut | ms |
|---|---|
| Plain programs: 999 payments, and opening contracts | 89 and 88 |
| Small calls that each open an account (341 fit) | 50 and 54, in two runs |
| Any other service | 41 and 55 |
| One call that opens 512 accounts | 25 |

A call is never sliced, and its declared work does not know its assets. So bytes that no compiler wrote could open about 2,200 accounts in one call. A second tester made such calls with a patched compiler, and ran them cold in turn on cores of their own, on a busy host. These are nine cuts each, after a first round in which the worst of these calls took 136 ms:

| One call | ms |
|---|---|
| Pays 1,856 new accounts | 46 to 93 |
| Freezes 1,736 | 37 to 61 |
| Pays tokens to 2,048 new purses | 50 to 110 |
| For comparison, the cut of plain programs with 999 payments | 115 to 220 |

Assets are not the dearest of these, so they got no cap of their own. The meter counts 16 million ticks for the first row, so it ends its cut.

**A million rows against ten** is still missed: 2.1 to 2.5 times in four runs, or 17 to 21 µs against 7 to 10. A fifth of the large table's time is reading its nodes, a fifth writing the leaf, about an eighth hashing the tree, and 8% searching nodes.
Only the last could be saved above the store, and that was not tried.

## How it is checked

- The reference model has assets, minting, burning and freezing. It agreed with the evaluator on 72,119 generated calls. Its one disagreement was its own: it let an asset pay for a timer.
- At first the generator seldom froze the home of a held stack, and 60 seeds missed an evaluator that ignored that. Now each generated service starts with a user's stack, and seed 37 finds it. It still misses a frozen issuer that mints, which `AssetsTest` covers.
- The model does not say who pays an account's deposit, since that depends on the order of two services' timers. It checks only that none is lost.
- The simulator's club has a coin. It catches a merge that lets a frozen purse draw, a freeze that holds in its own cut, and a burn that leaves the supply.
- The witness deals in the same coin. With four validators, one killed and one paused, `assets-move-rightly` made 1,738 checks and found nothing. Its planted bugs are in recorded receipts, and not in a running validator.
- By hand on a devnet, a wiped validator, a wiped follower and a validator that returned by a snapshot after 1,500 cuts gave the same state hash and the same accounts, frozen and held ones too. No test repeats that.
