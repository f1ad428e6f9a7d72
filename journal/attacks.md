# Attacking rules 4

## The problem

Every input that had broken 0.3.0 behaved under rules 4. But each mend had been tested only by its author, on the inputs that it was written for.
So we read the machine for its assumptions, wrote about 40 programs against them, and built a generator (`RandomProgramsTest`).

## What broke

| Program | Before | Now |
|---|---|---|
| The collector drops a pool of 40 payers | **Every validator halts**: the payment was put off, and the term's deposit was then in no one's hands | All goes home |
| 200 callers with programs of 58 KB leave their names in a contract's list | Each call loads and checks all of them, in one step. The run had not ended after 2,000 cuts | A term holds 128 KiB of others' programs, and they weigh in its page |
| Bob pays 100,000 into a pool under an accomplice's home, and takes it out | Ann −100,012, the accomplice +100,000 | Ann −12 |
| A stranger pays 100,000 runs of tokens into a pool | Each split read them all, at 2 ticks where about 24 are due, and would fault for good past a million | Past 16,384 a split takes the oldest |
| State is lost while a reply is awaited, or in a factory's account | The next caller's 3,000 were held for good | They go home |
| A published contract passes the call to a private one, which pays out if `caller() == deployer()` | It proved, and paid a stranger 5,000 | The prover refuses it |
| With the unpaid eighth used up, a run takes 100 paid terms and stores 100 | At least 26 KB more were unpaid, and it could be repeated | Under 2 KB |

**All of these came from reading, and none from the generator.** It ran 20,000 programs in 390 histories, with a restart before every cut, and found no halt and no
difference. It missed the first row too, in the 50 histories that it ran before that was mended: the pool must be long, and its drop the cut's last.
In 3 of 60 histories that switched from rules 3, a few tokens stayed in receives at the end. Rules 3 leaves a retired program's receive on an open name, and rules 4 lets that go on.

## Others' programs in a term

A name holds its deployment, which holds its code. That cost nothing while all was in memory.

| Option | Why not |
|---|---|
| Load a program when its name is used | The better design, since it needs no limit for names. But a quote needs its code to be compared, so quotes would need the limit anyway, and rules 3 shares these classes |
| Add the program's size to a name's weight | A thousand names of one program would count it a thousand times |
| **Count each different program once, at the send** | Chosen. It is a `size-limit`, which `try` catches and which leaves the state in place |

Two large programs can so fill a contract's list of names. A message for each entry has no such limit.

## Pools

Marking tokens with their sender as they enter a contract mends the theft above, but not a payment that is made *for* someone, or a share that changes hands. Only the books
know. So a split now finds them, as the map in which the body looked up a balance, and leaves each party what they owe it. Books of any other form are still a guess.

## Room

Three wishes conflict: others cannot make a run fault, the disk is bounded, and programs that outgrow their estimate go on working. These were reasoned about, not built. [The third was built later](lending-room.md), with a rate that falls.

| Option | Why not |
|---|---|
| Always fault past the deposit | Every recursion in a funding slot faults, in an empty ledger too |
| Let each run outgrow its deposit by a factor | It pays for junk first, stores the rest unpaid, and takes the junk back |
| Slow unpaid growth to a trickle, and never fault | A trickle that lets a recursion finish fills the disk in days |
| Put up a deposit for a slot's tokens | A sponsor's budget would need a hundred times itself at a real price |

We only let burnt tokens count as put up, which is never cheaper than a deposit. That frees small recursions from what others do at a price of 1, and does little at a high price.

## The second attack

It was aimed at parallel runs, the scan of sources, prices, credit and long windows. Again all came from reading, and each was then carried out.

| Program | Before | Now |
|---|---|---|
| One line funds a slot with rehomed tokens | **The ledger halts** on "tokens spent equal reductions". An isolated run's tokens were counted from its charge, which leaves rehomed ones out | It runs as in the real state |
| 3 KB of private contracts that call each other, and one call | **Four real validators split, and stopped.** A search with a limit went through senders in the order of their identity hashes, so some collected 1,150 tokens' worth of receives and others did not | In the order of the code |
| With the unpaid eighth used up, 131,072 runs outgrow their deposits | **Nothing more was accepted**, for 268,344 tokens. They held every place for open runs, and are lent four turns a second | 25,000 wait, and a payment runs in its own cut |
| Today's prover, and a join that uses its opener's name after an inner `let` of that name, or after a quote that asks `caller()` | The name stood for whoever called the join | The opener |

`DriftTest` runs with other identity hashes, but its programs are too small to meet that search's limit. We read every other unordered collection in the machine, and no result rests on the order of one.

| For too many runs that wait | Why not |
|---|---|
| Leave them out of the count | Open runs are in memory |
| Lend to the newcomer at once | The disk then fills for the price of the steps |
| Delay the deployments that might come to wait | Any call might, and a delayed confirmation misses its deadline |
| **Fault the newcomer** | Chosen. It gives up "never faults for room" for runs that outgrow their deposits, and only under this attack |

**The scan of sources stays.** The source is inside the program's hash. It only chooses between two callers that the same program could have read anyway, and what a program sends to others speaks for its
deployer regardless. It is linear: the worst 64 KB of ten shapes took 9 ms on a shared machine, where loading them counts as 5 ms. But an author can attach a text that makes such a join mean the other caller.

These held, by reading alone:

- Groups share only a program's code, its constants and its flow, and each has its own meter. Who is isolated, and the cost of a load, do not depend on a cache.
- A term that is left out sends its stacks home, and an offer is compared at the sizes that the proof bounded.
- A delayed deployment is priced again in each cut, so its id is on a shelf or in the state until its grace ends, and is never refunded in the cut that refuses it.

Left as they are: a cut reads the balance of each 32-byte argument of an isolated deployment for about a third of a record's ticks, and a dry run shows a deposit as held for a purse that the real cut opens and closes.

## Tests that had changed

| Test | Judgement |
|---|---|
| `FarBehindTest`, `StoreTest`, the damaged snapshot, `DriftTest`, the lane, the sponsor, the mistyped addresses, the prover's `FuzzTest` | As strict, or stricter |
| `CarryTest`'s junk, from 200 loops to 40 longer ones | The same work. With the old shape the honest bid is served first, and as soon |
| `RandomHistoriesTest`, `SealedAuctionTest` | Had lost their ceiling and their check for leftovers. Both are back |
| The bytes that one cut stores | Had gone. It is back at 2 MiB, **but wide messages of lists now store 5.4 MB**, since values are no longer shared. [That was mended](lending-room.md#refunds-and-bulk) |
| `LargeContractsTest`, from 1.5 to 2 times | At 1.5 it fails: 1.70 and 1.74 at 5,000 entries. It is 1.81 at 40,000 and 1.76 at 100,000, so the cost is a step and not growth |
| The simulator's `FloodTest` | Looser by design: a flood may take the spare room. It now also bounds the honest wait. Its copies came from one payer, and again come from many |
| `WeakeningTest`'s type test, which now weakens `Prices` | Stricter: both old comparisons, and the cost of code. None weakens the test of a reply name's toll |
| `MoneyTest`'s long pool, in ten batches | Stricter: the same 100,000 runs, and it now checks whose tokens go |
| `MoneyTest`'s heap of garbage | Had lost its restart after each cut. It is back |
