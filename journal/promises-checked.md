# The promises, checked from outside

The check of [0.8.0](#release-080) comes last. Until then this is of 0.6.0.

A model that wrote none of Tollgate listed what its brief and its manual promise, recorded clients while real processes were harmed, and held the records to that list.

**No run showed a loss, a wrong receipt or balance, or a halt within the fault limit. The bounds on time broke on starved cores:** three of the four runs on the release candidate broke one, and so were "not clean".
All ran on 18 shared cores with a load average of 100 to 490. No run was repeated, and each had a new seed.
[After the last fixes](#after-the-last-fixes), they broke in two of four runs on starved cores, and held in two shorter runs with more cores.

## What checked each promise

Names in code are checks of [the witness](../tools/witness/README.md). "Customers" are [a recording client](#the-customers) written for this check.

| Promise | Checked by |
|---|---|
| An accepted deployment never runs dry, no purse goes negative, no tokens appear, and tokens spent are steps taken | `never-runs-dry`, `no-overdraft`, `supply-conserved`, `balances-match`, `spent-is-reductions`, the audit |
| Joint overdrafts are refused before they run | `refused-before-running`, the audit |
| Only owners spend, as signed and once, and deposits come back | `only-owners-spend`, `paid-as-signed`, `judged-once`, `deposits-come-back` |
| What a quorum has certified survives | `certified`, `signed-by-a-quorum`, `saved`, the audit |
| One history gives one state | `no-fork`, `no-alarm`, `no-drift`, `tollgate replay` |
| A minority finalizes nothing, old state does not pass for current, and who returns catches up first | `minority-finalizes-nothing`, `nothing-old-as-current`, `silent-until-caught-up` |
| `expired` and `invalid` are true, and time goes forward | `expired-is-true`, `errors-are-true`, `time-goes-forward`, `nothing-from-the-future`, customers |
| Values, emitters and long runs are as certified | `values-are-as-sent`, `emitters-are-real`, `runs-are-linked` |
| A short receipt is the one that a quorum certifies | `saved`, customers |
| A call is all or nothing, and a service that ends keeps nothing | `calls-are-atomic`, `services-pay-rightly`, `services-end-empty`, `services-work-together` |
| Assets move rightly, and a freeze holds from the next cut | `assets-move-rightly`, customers |
| A supply, an account, a balance, a cell or a view is that of its height, and `minHeight` holds | Customers |
| A timer fires once, and not early | Customers |
| An upgrade takes effect after its notice and keeps the state. Posting again restarts the notice, and a withdrawal ends it | Customers |
| Histories, streams and feeds give every receipt once, in order | `pages-leave-nothing-out`, `gaps-are-filled`, customers |
| Items add up to each balance, and a statement reconciles | Customers |
| Both clients follow the committee by themselves, busy or idle | Customers |
| A follower's sources can only delay it | `tools/witness/run followers` |
| Two archives refill each other, and can be replayed from the genesis | `tollgate replay` from each, after one lost its disk or got an old one |
| The count of validators that are out, and its alerts | Prometheus with the shipped rules, read against the faults |
| Receipts resume in 5 s, waits are then under 2 s, and who returns serves in 60 s | `progress-resumes`, `waits-recover`, `serves-again` |

**Not checked here:** the cost of merges and proofs, floods, a full ledger, pruning, wrong clocks, twins, recovery from disaster, a switch of rules, browsers, the promises about plain Rholang's pools and deadlines,
and that only an issuer can mint. Only three of the simulator's lies were told. Only [the runs on 300 validators](#300-validators) dropped unsynced writes.

## The customers

One Node.js process and one Java process each held four or five of the shipped clients: as they come, for short receipts, for followers only, and one that was idle until the end. All kept the first network file.
They called one upgradable service, which counts calls and issues, pays, freezes, burns and parks an asset under a timer. A third of the calls had a window of 1.5 s. The command posted and withdrew upgrades throughout.

A script rebuilt every count, balance, freeze and version of the code from what was sent, in the feed's order, and compared each answer with that. Feeds from validators and from followers had to be alike.
The witness watched the same network. These scripts were for this check alone, and are not kept.

## The runs

Each had 50,000 purses and the four regions' delays. `a549d0a6` came before the last fixes, and `c85f6f3f` is the release candidate. No check of safety was broken in any.

| Commit, seed | Validators, load a second | Faults | Deployments | Bounds on time that broke |
|---|---|---|---|---|
| `a549d0a6`, 80117 | 8, services at 150 | 17 of the witness's rounds | 162,974 | Silences of 3.0 and 2.2 s, and p99s of 2.3 and 2.8 s, about handovers |
| `a549d0a6`, 80211 | 4, plain at 60, customers | Nine handovers that replaced every founder; followers killed, paused and restored | About 10,000 of the customers' | It [ended early](bugs/witness-blackout-came-early.md), so the witness read no history, and counted that blackout as a silence |
| `a549d0a6`, 80331 | 4 and 2 followers, plain at 100 | All 11 rounds for followers | 31,543 | None |
| `a549d0a6`, 80457 | 4, services at 60, customers | A blackout at a handover, archives wiped and restored, a pause of 150 s, a stall of 60 s | 32,002 | None |
| `a549d0a6`, 80563 | 4, plain at 60, customers | Clients paused while three of four were replaced; three more changes | 14,536 | None. The audit refused the record of a load that had been stopped |
| `c85f6f3f`, 81019 | 8, services at 150 | All 31 rounds, and then too many old and lost disks, where it halted as it should | 215,469 | Four p99s of 41, at 2.2 to 2.6 s |
| `c85f6f3f`, 81243 | 4, plain at 60, customers, a clean audit | Kill, pause, cut-off, wipe, old disk, five handovers, a blackout at one, archives wiped and restored | 50,441 | A silence of 2.8 s, and three p99s of 16, at 2.8 to 3.8 s |
| `c85f6f3f`, 81377 | 4 and 2 followers, services at 100 | All 11 rounds for followers | 36,328 | One p99 of 16, at 2.1 s |
| `c85f6f3f`, 81491 | 13, plain at 50 | Four killed with the leaders, cut off, wiped, and dead at a handover | 8,390 | None |

On the release candidate the customers checked 5,914 receipts, 7,781 reads of state, 45,922 items of streams, 15 upgrades, and three statements of 9,467 movements.

## What it found

- [A paused validator was not counted as out](bugs/paused-validator-not-counted.md). Fixed.
- [The alert that no vote is to spare began again when the leader changed](bugs/alert-forgets-at-each-term.md). Fixed, and tested with `promtool` alone: no later outage was long enough to fire it.
- [The witness took a dropped connection for a handover](bugs/witness-blackout-came-early.md). Fixed.

These break no promise, and were left:

- **A TypeScript stream of a busy subject can fall far behind.** With about 15 receipts a second, four streams in one starved process were up to 123 s late, while its feed and Java's streams were mostly within 2 s.
  A page of 50 took 2 s or more. The likely cause is that only neighbouring heights share a pairing.
- **A client that asks only followers never learns that a deployment has expired.** It gets `unknown` after 30 s, each time. The manual says so. The customers' script first demanded a known fate there, and was changed to demand that such a deployment never ran.
- **A validator that has just started counts as in for about 2 s,** between its link and the first poll.
- **`committee submit` gives up within seconds if no validator answers as it starts,** whatever its `--timeout`.

## 300 validators

For [the release candidate's run on one core each](300-validators.md), the tester read the witness's report, the eight audits and the logs. The record was too large to fetch, so it was not judged again.

All checks of safety that a plain load can test held over 338,308 deployments and a power cut, and the audits were clean. The three bounds on time broke.
The logs bear out that the stall of 9.9 s was past the fault limit: five were still out when 99 more were paused. Three of those began to vote during the stall, but validator 71 did not, and all 201 were needed.
That the five were out for over a minute is [a missed promise](bugs/slow-return.md). That run had no services or assets.

## After the last fixes

Another model that wrote none of Tollgate repeated the check on `57b9d7fc`, with new seeds, 50,000 purses, the four regions' delays and 1 GiB for each validator. These are all of its runs.
**No check of safety broke, and every network came back from every fault.**

The first four ran at once on 14 cores, which they kept wholly busy. The last two had 8 and 14 cores, partly shared, and were started before the first two had been judged. The load average is that of all 32 cores, with other work on the rest.

| Seed | Validators, load a second | Rounds | Deployments | Load average | Result |
|---|---|---|---|---|---|
| 90113 | 8, services at 300 | `kill-leaders`, `pause`, `minority`, `wipe`, `rollback-with-mark`, `tear`, `blackout`, `handover`, `handover-missed`, `handover-blackout`, `join`, `leave` | 226,557 | 129 to 206 | **Not clean.** 12 of 40 checks of silence broke, at up to 3.7 s, and 10 of 18 p99s, at up to 5.3 s |
| 90227 | 8, plain at 300 | `kill`, `pause-leaders`, `cut-off-leaders`, `split`, `corrupt`, `kill-recovering`, `rollback`, `blackout-and-wipe`, `handover-cut-off`, `handover-rollback`, `handover-blackout`, `rejoin` | 216,206 | 128 to 202 | **Not clean.** 5 of 42 checks of silence broke, at up to 5.3 s, and 7 of 15 p99s, at up to 5.4 s |
| 90341 | 4 and 2 followers, services at 50 | All 11 for followers | 17,804 | 113 to 222 | Clean |
| 90457 | 4 and 2 archives, plain at 40, customers | Kill, a founder replaced, cut-off, an archive wiped, old disk, a blackout at a handover, pause | 27,357 | 132 to 205 | No check broke, but **not clean:** the tester's load ended 5 s before the pause, so its p99 was not checked |
| 90571 | 8, services at 300 | `kill-leaders`, `pause`, `minority`, `wipe`, `blackout`, `handover` | 52,230 | 73 to 94 | Clean. Within the limit, the longest silence was 0.9 s and the worst p99 1.1 s |
| 90683 | 8, plain at 300 | `kill`, `pause-leaders`, `cut-off-leaders`, `rollback`, `blackout-and-wipe`, `handover` | 45,453 | 73 to 94 | Clean. Within the limit, the longest silence was 1.2 s and the worst p99 0.6 s |

So starvation is the likely cause of the broken bounds. But `tear`, `corrupt`, `kill-recovering`, `rollback-with-mark`, `handover-missed` and `handover-cut-off` broke one too, and were not run with more cores.
The first two runs left 7,283 and 11,855 of the load unserved. All of those were due in, or just before, the stall of a blackout or a split.

The customers checked 4,593 receipts, 6,546 reads of state, 35,014 items of streams and 8 upgrades, and met no error. Three statements of 7,039 movements, one from the validators and one from each archive, matched the feed.
Their running balances added up and never fell below nothing, and every movement named its service. The audit was clean, and both archives replayed from the genesis.
No run was aimed at the clients' new failover from full doors, or at a statement of a program that imports one name twice.

### Two changed fault tests

The same tester was their second reader.

- **`watch_committee` in the witness (`1a8d0784`) is stricter.** A failed request no longer sets off the blackout, and no limit or check changed. Its test fails if either half of the fix is taken out.
  As before, the blackout also comes if `committee submit` returns first.
- **`tools/handover-mixed` (`c85f6f3f`) keeps every assertion, and is a little looser.** It was read, and not run. It now also demands that all four become ready.
  It no longer demands that they return with no operator, which is right: the runbook asks for `resume` there. But it does not check that a validator had cause to wait.
  It would also resume one in the later restarts, when the absent member has been removed and a wait for it would be a bug.
  Its kills now follow the first validator to see the epoch end, and not each one's own sight of it. As before, it only prints who had moved on, so a pass does not show that the kills fell within the handover.

## Release 0.8.0

A model that wrote none of Tollgate repeated the check. [The first list](#what-checked-each-promise) still stands, and these promises are new:

| Promise | Checked by |
|---|---|
| A revoked key does nothing from the next cut on, even if it is added again, and only one of two rival changes takes effect | `revoked-keys-do-nothing`, the audit |
| A limited key pays only its payees, and no more than its allowance, at however many validators | `allowances-hold`, the audit |
| Every sound deployment of a final block gets a receipt | A burst of heavy calls, with no fault: all 887 that a follower had stored within their windows ran |
| Sealing behind changes no result | `no-drift` and `no-fork`, with validators of one core, which never seal behind, beside larger ones. `tollgate replay` |
| `spares` counts how many more can fail | Read from four validators and a follower in nine states: calm, paused, cut off, killed, wiped and stalled |
| An outside signer's answers are verified | OpenSSL with both curves, six bad answers, and one that came after the window |

The witness gained the first two checks, the rounds `slow` and `kill-behind`, a load of both kinds of contract, and the audit.

**Not checked here:** guardians, passkeys, proofs of rows, and the bridge. No customers ran this time, so neither did the shipped TypeScript client, statements, upgrades or archives. There were no liars, no lost writes and no full ledger.

### The first run

    tools/witness/run faults --validators 4 --cores 1 1 2 2 --purses 200000 --contracts both --rate 2400 \
      --ramp 35 --warm-up 10 --audit-after 290 --rounds kill pause slow kill-behind minority wipe handover

This was `a489c3d4` with seed 1799565751, on 11 cores that other work shared, at a load average of 49 to 80. It took 11 minutes.
The limit was taken as 3,000 a second, since a rising load first failed at 4,000. That is rough: the same load then passed 5,000 and 6,000, as other work paused.

**No check broke over 748,270 deployments, and both audits were clean.** They followed 126 changes of keys. The longest silence was 2.3 s, as a validator was slowed, and the worst p99 was 0.84 s once finality was due.
The three that were killed or wiped served again 17 to 43 s after they started, and were ready after 55 to 77 s.

The witness still said **not clean.** Those returns outlasted the load, so the handover had only the probes' traffic. Also 3,236 went unserved, all in the first 30 s of the ramp and before any fault. Most had expired, so the generators had probably started late.

**Planted violations.** A script, which is not kept, spoiled this record's evidence in 26 ways, one at a time, and each tripped its check. Among them were a lost receipt, a false signature, a minted token, an overdraft, a second run of one id,
a payment by a revoked key, one past an allowance, a fork, a certificate from a minority, an old balance after a wipe, and 9 s of silence. The witness's own tests plant such faults in a small record.

### The other runs

| Load a second | Result |
|---|---|
| 200, to try the new rounds | The load was too short, so no history was read. One silence of 2.4 s, at a load average of 145 |
| 5,000, far past that moment's limit | A third went unserved, a killed validator was not back in two minutes, and no history was read. The witness now reads it after such a round too |
| 2,400 | 570,503 deployments, with clean audits. Only a check that was [itself wrong](bugs/witness-takes-a-name-for-a-payment.md) broke. The load ended during the wipe |
| 3,600, with 3 million purses and 600 MB for each validator, to strain the sealing | No check of safety broke over 846,925 deployments. The cores were starved: a quarter went unserved, all three bounds on time broke, and the rounds ended before the handover |

A replay of that last history, with 500 MB, was killed five times and gave every certified result. So did one whose disk ran short and then grew. Profiles showed that both validators and replays ran cuts in rows, but few samples fell in a read that overlapped a seal.

### What it found

No run showed a loss. Reading the fixes, and trying other inputs of their kinds, found these. All are fixed.

- A timer that rules 7 had set could get another place's `else`, and so pay wages for a job that was cancelled before it began.
- Five ways to name a channel got a slow call past the merge, so that a deadline beat it.
- `OverloadTest` held on one seed of eight, where 0.7.0 held the same two tests on all. The door had become worse, and the fixed seed hid that.
- [The command refused an owner as its account's payer](bugs/owner-cannot-sponsor.md), and no alert watched the spares.

Of the tests that their fixes' authors had changed, two had become looser: `ServiceAbuseTest` had lost a floor, and the model of services asked the product which `else`s are owed. Both were mended.

### After the last fixes of 0.8.0

Two networks like the first ran at once on `18fb7c91`, for nine minutes, on 21 partly shared cores. Each took 5,000 a second. The limit was roughly 6,000: there the usual second's p99 was 0.7 s but one reached 9.7 s, and 7,000 failed.

| Seed | Rounds | Deployments | Unserved | Longest silence | Worst p99 once finality was due |
|---|---|---|---|---|---|
| 1799569713 | `pause`, `minority`, `wipe` | 847,629 | 40 | 2.2 s | 1.4 s |
| 1799569723 | `slow`, `kill-behind`, `handover`, `kill-leaders` | 847,320 | 0 | 1.2 s | 0.7 s |

**No check broke, of safety or of time. All four audits were clean, and all 26 planted violations tripped.** The audits followed 165 changes of keys. The 40 unserved were due between the end of the ramp and the first fault's start.

Restarted validators served after 12, 28 and 36 s, and were ready after 19, 76 and 65 s. The last two became ready 20 and 5 s after the load had ended, so both runs exited 1. `kill-leaders` came after the handover, so its victim may not have been the leader.
