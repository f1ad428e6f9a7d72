# Running a cut once it is notarized

## The problem

A receipt waits for three rounds of votes: to notarize, to finalize, and on the result. If a cut ran once it was notarized, the last two would overlap.
But deployments are promised to be "never run and rolled back", and a notarized cut can still be dropped.

## Is there a way that discards nothing?

None was found that saves the round.

| Way | Verdict |
|---|---|
| Do all but the execution ahead of finality | Signatures and proofs are already checked as blocks arrive. With merging and running made **free**, 300 simulated validators go from 420/531 ms to 404/505. That bounds any such gain, and some of it is only the quarter of the work that vanished |
| Send the result with the finalize vote | The result comes from a run before finality, so this is running early. It saves a signature, and no wait |
| Make later leaders carry the cut | The rules below. They hold unless two cuts are signed for one view |
| Carry both such cuts | One must go first. Of 201 reports, 198 can name the cut that was not notarized, so a leader cannot tell which |
| Call a cut final on 298 votes of 300 | It discards nothing, but waits for nearly the slowest validator, and ends when three are down. An event model gave 401/548 against 409/543. Not built |

## The rules

1. A validator runs a cut early only as it votes to finalize it.
2. It signs the result once that vote is synced. A quorum of such signatures is thus a finalization too.
3. Reads see only final state.
4. With a vote to skip goes a **report** of the highest cut that it has voted for. It binds as the vote does.
5. After a skip, a leader shows a quorum of reports which that skip covers, and extends the highest cut in them.
6. A leader syncs a mark before its term, and after a restart never proposes in a marked term.
7. A cut that ends an epoch, and those after it, wait until it is final.

## The model check

[`EarlyRunModel`](../network/consensus/src/test/java/tollgate/consensus/EarlyRunModel.java) visits every state of four validators, with their steps in every order, and messages delayed or lost at will.
Any of them may restart between a run and its sync. After the views that are listed, it tries every way to open one more term.

| With | Views | States | A run is discarded | An answer is undone |
|---|---|---|---|---|
| Restarts alone | 2, in two terms | 49,378 | no | no |
| The same, with votes running ahead | 2, in one | 41,859 | no | no |
| A lying voter | 3, in three | 1,751,809 | no | no |
| A lying voter, a lost disk and the fence | 2, in two | 60,793 | no | no |
| The same, far enough to vote again after the fence | 3, in three | 10,750,534 | no | no |
| A lying voter, a lost disk, and leaders that sign twice | 2, in two | 2,250,930 | **yes** | no |
| A stand-in, elected as today | 1 | 4,176 | **yes** | no |
| A stand-in whose nominations bind, and a lying voter | 2, in one | 128,547 | no | no |

**It found a hole in the rules.** They are older than [stand-ins](stand-ins.md). A slow leader and its stand-in can each sign a cut for one view, so a run can be discarded **with no liar at all**.
To close that, a nomination must be logged and must exclude a vote for the leader's cuts, and all of a stand-in's cuts must outrank the leader's in reports. A failed election would then cost the term.

`EarlyRunModelTest` runs the smaller cases, and plants twelve holes: at least one for each rule, no fence, a fence one view short, and nominations that do not bind. Each is found, and is absent without its twist.
Five did not show at first, since they need a second fault. The fence's two need a liar, as a lost disk alone is within the fault limit.

It leaves out a crash of the leader, for which one that signs twice stands. It also leaves out time, blocks, progress, a term handed over midway, and committees over four. Three views with four honest voters did not finish in two minutes.

## The experiment

Commit `85118386` has rules 1 and 2, behind `-Dtollgate.early=true`. p50 / p99 in ms at 833 a second, by [the same method](second-proposer.md#figures) as the second proposer.

| | All | us-east | us-west | europe | asia |
|---|---|---|---|---|---|
| 300 simulated, steady: today | 420/531 | 413/465 | 405/460 | 420/463 | 497/546 |
| Early | 337/427 | 318/356 | 252/288 | 385/421 | 398/441 |
| Noisy: today | 429/547 | 422/482 | 412/469 | 427/492 | 505/568 |
| Early | 341/444 | 321/371 | 258/317 | 389/439 | 405/461 |
| 40 simulated, noisy, 90 s: today | 411/532 | 403/476 | 405/480 | 404/488 | 488/564 |
| Early | 332/443 | 314/383 | 351/437 | 302/436 | 397/468 |
| 4 real processes, audited: today | 370/440 | 366/407 | 352/401 | 362/410 | 410/449 |
| Early | 318/368 | 287/323 | 338/349 | 209/242 | 362/372 |

The leader's region gains most. Simulated CPU is unchanged. With 99 of 300 killed, the worst second's p99 is 906 against 1,067, and with them silent 1,096 against 1,253. A run on twelve real processes was stopped by its time limit before it reported.

## Why it was removed

It is the largest gain that has been measured on the usual wait: 70 to 100 ms at the p99. But it can never be the default, and even as a setting it lacked:

- **Reports and carrying** (rules 4 and 5), with their frames and log entries. Without them a partition can drop a cut that has run.
- **The leader's mark, and nominations that bind.**
- **A way to undo a run.** The ledger changes in place. The experiment halts, so one lying leader could put a third of the validators into a replay.
- **Rules 3 and 7.** The door's books, snapshots, followers' feeds and an epoch's end all took an early cut for a final one.
- A watch for forks that allows an honest validator two results for one height, and a rule for a carried cut whose time is ahead of slow clocks.

The first two change the voting rules, and the next two would reach into the ledger and the validator that every network runs.
