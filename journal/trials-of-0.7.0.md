# What testers tried on 0.7.0

The testers are models that had not written the code. Each find has [its own file](bugs/README.md). This one says what held, and what no one has tried.

## The record of clients, on `399e2b26`

Three runs of four validators and two followers had 344,000 requests from HTTP, TypeScript, Java and the command, two of them through nginx with reused connections.
Their 42 rounds killed, paused, cut off, wiped, damaged, restored and handed over nodes. The tester's own checker found no lost receipt, fork, wrong balance or gap in a history.

- Two known bugs showed: a follower said `pending` of what had run, and a client with only followers never learned `expired`.
- The third run broke bounds on time, with a silence of 48 s. Three more networks were on its four cores, and it was not repeated.
- The record had no liars, wrong clocks or pruning. It judged none of the promises about the operator's tools by name.

About 66,000 answers over pipelined HTTP/1.1, TLS and HTTP/2, beside 24,000 abandoned requests, all matched their requests.
A rolling switch from rules 6 to 7 under 15,917 deployments matched another tester's model, and 36 purses' books reconciled.
Two leads were true, and are mended: an upgrade of a service with no source [swapped its columns](bugs/column-names-ignored.md), and public stakes [told a seller the bids](bugs/sealed-auction-seller-picks-the-price.md).

## Three more testers, on `b3df11b3`

- **A second record** had 170,099 requests in 34 rounds, with pruning, a full ledger, wrong clocks, twins, recoveries, streams and a lying API. It judged 75 of the 212 promises, and found no lost receipt, wrong balance, silent gap or false verdict. Its cores were saturated, and TypeScript's streams lagged.
- **The core** held under drift from a flipped bit, a contradicted short receipt, twins, clocks 600 s wrong, 260 s of overload with handovers, and faults at the switch of rules.
- **The operator's procedures** held for the upgrade, going back to 0.6.0 (which exits after the switch), a replaced disk, a restored backup, `resume`, a recovery and a replaced archive.

Five more then tried the fixes that followed, and broke most of them at least once. Items added up over 10,000 receipts, none of 32,000 replayed ids ran twice, and 52 rounds of faults at handovers lost no receipt.

## Three more, on `ad49cf1a`

- **A third record** had 179,986 requests in 30 rounds, and judged 69 promises. It had no fork, lost receipt or wrong balance. It flagged four promises. A liar chose a view's height, and a restarted node said `pending` of what had run: both are fixed. On busy cores, submissions took up to 46 s, and a TypeScript stream lagged until it was `pruned`.
  The core held under drift, twins, four liars of 13, corrupting proxies and 200 s of overload. Given 1 GiB, a validator peaked at 959 MiB.
- **The operator's procedures** held for three rolling upgrades with faults at the switch, moving a validator, `follow --format` and `host resume`. Archives lost cuts in two ways, which are fixed.
- **The examples** were attacked on a devnet. Three could be cheated and three locked, and all six are mended. Some trust a party by design: `load-board.rho` pays a carrier unless the shipper objects, the manual's `jobs` pays a worker on its word, and a founder can pledge the rest of its own `fund`'s goal.
  The manual's `bank`, the freight board's contracts, a disputed escrow and the frozen end of `asset-auction.rho` were only read.

Four more then tried the fixes that followed, and made 13 finds. One of them read the argument for [a joiner's nonce](../network/validator/src/main/java/tollgate/validator/epoch/Challenge.java), and found it sound. TypeScript refused 15 kinds of forged certificate.
No one has tried an enforced limit on memory, or a long soak.

## The release's checks

**The last record** had 187,862 requests and 47,818 receipts in 36 rounds, on `c06a9617`, `89722e34` and `e0dec819`. It judged 69 of the 212 promises, some in part, and found no lost receipt, fork or wrong answer.
Its faults were 13 power cuts, pruning, a full ledger, a wrong clock, a twin, a recovery, handovers, splits, wipes and a lying API. The power cuts undid unsynced writes, but kept renames and the boot id, and tore no write.

- On four validators with cores to spare, no silence passed 1.6 s with one out, and all were ready within 17 s of a fault's end.
- Sixteen validators saturated their ten cores, so the bounds on time do not count there. Waits reached 4.7 s, and a TypeScript history took 27 s.
- The first run had 901 flags from two slips in the tester's harness, and lost 621 of TypeScript's verdicts.
- In two trials, all 1,000 deployments of a killed validator ran with no client's help.

**Three upgrades** from 0.6.0, at only 10 to 20 deployments a second, had kills, a wipe, a handover or a way back at the switch. Two had assets, timers and posted upgrades. Every audit was clean, and every archive replayed.
The 71 commands of 0.6.0's manual, its 45 example deployments and its clients worked against the result, but for the changelog's steps. So did the README's commands in a fresh clone, and a verified receipt from the release's archive.
Upgrades by `host` or with TLS were not tried.

## Changed tests that others checked

- **`ShelfTest`'s power cut** had become weaker: it passed if nothing was shown. The old assertion, that all synced heights are shown, now fails, since a height whose certificate lies in a gap is kept but not shown.
  A node syncs only at a certificate. So the test asserts that every synced height is kept, and that all up to the last synced certificate are shown.
- **`bindings.test.ts`** had lost its call of `close`, and has it again.
- **`ServiceEndTest`** no longer checked that an early end refunds at once, and does again.
- **The audit's `EscrowCheck`** let a service that ended early keep a unit of deposit. It is again that of 0.6.0. So it would accuse a network whose kept labels had filled a 64th of its capacity.
- **`ChangingCommitteeTest` and `HandoverCrashTest`** demanded progress without the joiner, which is the fork. They now start the joiner, and are otherwise as strict. **`FarBehindTest`** had dropped a case, and has it again.
- **`ItemsTest`, the soundness model, `PieceWindowTest` and the tests of history's ceiling** follow changed rules, and are as strict.
- **`LoadRunTest`** stalled the client through a callback, and now stalls the client's thread itself. It is as strict: its times and assertions are the same, and it fails without the stall.
- **The door's `StrangersTest`** had demanded that a retry's mark be believed, which was the bug, and now fails if it is. But it took a stranger's wait from the door's own constant, so a longer wait passed too. It now demands 250 ms, and fails at 300.
- **`MultiplexerTest`** keeps its spare memory beside a larger socket. Its case of two sockets had gone from 6,784 spare bytes to 203,392, and has 6,784 again. The long head's case is unchanged, and fails with the old ceiling.
- **Java's `FeedTest`** is as strict in every case that used to pass. The one that was expected to fail now demands that dropped cuts come, once and in order, and fails without the fix.
  It no longer demands that `height()` stay behind them, and it does not: a program that drops a list in an outer future, saves `height()` and restarts from there still skips those cuts. [The fix](bugs/java-feed-skips-after-timeout.md) says why.
- **`QuorumTest`, `LastCopyTest`, `CutHoldTest`, `ItemsTest`, `SmallHeapTest`, `network.test.ts`, `RestoredDisksTest` and `ResumeTest`** are as strict as at `b3df11b3`, by the reading of a model that had not changed them. It found the next five looser.
- **`RandomHandoversTest`** had gained an operator who could resume the instant that faults ended. The old story again has none. The one with restored disks has one who first waits 8 s. With no operator, seeds 3 and 4 on 13 validators (K57) still stall, and are expected failures of [a restart of many](bugs/restart-of-many-needs-resume.md).
- **`SmallDiskTest`** averaged two seconds, which would pass 7, 0, 6. Each second must now be at least half the last whenever that was 5 or more. The original assertion is back too. We expected it to fail, but it passes: the run ends in 3, 1, 3, 1, and half of 3 is rounded down.
- **Consensus's `RecoveryTest`** had gone from four copies of four to one of ten. It has four of four again: they cast no vote for 30 s, are vouched for, and become ready.
- **`HandoverCrashTest`'s** guarded wait had fallen from 15 s to 9 s. It now asserts that the old images vote in no view until they enter epoch 1, which takes 2.1 s, nor in the 9 s after.
- **`PlantedBugsTest`'s relay case** plants two bugs, so either might have failed its story. A control shows that the story passes with only `Bypass` disabled.
- **`RunbooksTest`'s token, the auctions' scenarios, `HostileTest`, `SubmitTest`, `tools/handover-mixed`, the saved pin of `bindings.test.ts`, the browser tests, `work.test.ts` and both tests of inquiries** are as strict as before, by two other models' reading. They found the next four looser.
- **`TollsTest`** would have taken a timeout for a refusal, and has its assertion again.
- **`FeedTest`** no longer checks that a later call cancels a pending future, since `next()` is none.
- **The soundness model** asks the runtime's own `TimedMethods` whether a timer may move the end, so it does not check that analysis.
- **`tools/within`** stretches its limit by the whole host's load, so it is strict only on a quiet machine.

## Leads, and what came of them

- After a handover, a follower that restarted an epoch behind accused four honest sources of a bad snapshot, and recovered in 27 s (`Head.beginRestoring`). That is [fixed](bugs/honest-sources-accused-after-a-handover.md).
- Nodes do not retry on a dead pooled connection. An https leaver whose proxy closes in mid-handshake may be given up after ten minutes. Tests showed both, and [both](bugs/dead-kept-connection-fails-a-source.md) are [fixed](bugs/leaver-that-closes-in-a-handshake.md).
- In seven of 24,000 receipts, `charge.held` passed the purse's net change. Two were a long window's deposit. We repeated that case, and the charge is true: the unit is held, while the same call released the purse's older money. The other five were not traced.
- `call` accepts an argument that the method lacks ([fixed](bugs/call-drops-a-false-limit.md)), `upgrade` refuses `PUBLISHER@ID` ([fixed](bugs/upgrade-takes-no-pin.md)), and Java's `news` fails with a wait of `Long.MAX_VALUE`. The wait is [fixed](bugs/java-news-fails-with-a-long-wait.md).
- After a jar's time changed, the JVM's warnings broke `--json`. Those of `replay` could, which is [fixed](bugs/jvm-warnings-break-json.md).
- We thought that nothing stops 0.6.0 on data of rules 7. Started 10 s and 150 s after a switch, it exited with its reason, changed no file's size, and lost none of 582 receipts.
- A validator that was restarted 2 s after a kill did not stay up, once. A devnet on a half-built tree died under heavy load, once.
- By reading, `CheckedBatch` accepts an unlinked batch of history on an ended committee's certificate. That is [fixed](bugs/founder-forges-history-under-a-gap.md).
- Nothing deletes a dead validator's small file in `/dev/shm`. `demo` and `train` now delete theirs, and [the others must stay](trusting-a-disk.md#what-speaks-against-a-disk).
- By reading, `hasEpochEnded` does not stop a validator from becoming ready through the fence, and a recovery may hang if the lost disks' traces are an epoch ahead. Tests showed both, and [both](bugs/one-restored-founder-forks.md) are [fixed](bugs/mended-fork-leaves-a-mute-validator.md).
- By reading, a bulk job of over 30 s, such as a large snapshot, may now make all validators drop consensus frames at once. It would, but by reading it takes hung disks: a snapshot's state is synced a MiB at a time, and merges and scrubs go in steps. In `StateOnDiskTest`, all are ready within 5 s of the end of such a hang.
- Two archives that were copied from one folder share a hold. An archive's log says "ready" before its cuts are filled. Both were true, and are fixed: see [the first](bugs/lone-archive-loses-cuts.md) and [the second](bugs/ready-lags-a-hung-disk.md).
- By reading, held cuts cannot be served once history has pruned their checkpoints (`Feeder.unproved`). Images of one archive's disk still share a hold. Both were true, and [both](bugs/held-cuts-lose-their-proofs.md) are [fixed](bugs/image-takes-an-archives-hold.md).
- By reading, three joiners of a sole founder that are restored by `rsync -a` after reboots format themselves as originals. They did, and forked. That is [fixed](bugs/restored-mark-passes-for-new.md).
- A survivor whose folder is moved after `recover` stalls the recovery, and `resume` refuses. That is [fixed](bugs/moved-survivor-stalls-a-recovery.md).
- A late `now() + x` timer loses its `else` if the service's timers can call `endAt`. Timers that each set two more held `on end` off for 40 s past `ends by`. Both are true: [the first](bugs/late-timer-loses-its-else.md) is fixed in part, and [the second](bugs/multiplying-timers-hold-off-the-end.md) is open.
- The analysis of payments refuses some sound sources, such as one that pays `if (n > 0)`, and takes a split's `else ()` at its word. [The first](bugs/optional-payments-refused.md) is fixed, and [the second](bugs/empty-else-waives-a-price.md) is open.
- After a flipped bit, a validator served a wrong balance before it noticed the drift. We repeated that in a real validator's memory. Its proof fails: both clients called it a `false-answer` and got the true balance from another, and `tollgate balance` was right 16 times of 16. Plain HTTP, and so the explorer, gives that validator's word.
- A dry run of `upgrade --withdraw` exits with 0 though nothing is posted. That is [fixed](bugs/dry-withdrawal-passes.md). The explorer does not retry a page after `busy`. It [now does](bugs/explorer-gives-up-on-busy.md).
- Two former liars logged `TWIN` with no twin running. By reading, the alarm was right: `--may-lie` signs votes behind the voter's back, and a certificate then holds one that it did not cast. We found no way to accuse an honest validator so. `Voter.cast` records each vote before it signs, a nomination is a ballot of view 0, a process keeps one TLS certificate, and peers' word takes more than can lie.
- With only followers, one of them hung, `unknown` took 30 s. In a crowd of 200 readers of history, another address once got `busy` on four of five tries.
- A flaw that depends only on an unpublished import passes as `unchecked`, and Java's `Draft` looks no imports up.
- No one has run a liar against `Orphans`, twins beside a joiner's nonce, or a move of validators under a voting archive.
- `split pot at part` with `n - part * 100` deploys, though it takes off more than it pays. Offline, `sign` prints false doubts of a sound upgrade. A service that 0.6.0 built with 64 methods is refused as `too-large`.
- With `onlyFollowers`, Java fails a read if a follower with a wrong path is named before a good one.
