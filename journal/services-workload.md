# The freight workload as services, and its checks

**The problem.** The rate targets are for services, but the load, the audit, the simulator and the witness knew only plain contracts.

## The programs

The plan is untouched, and each of its eleven programs has a twin with the same arguments. Payments are `atomic` blocks too, or a third of the load would still measure the old machine.
Calls speak for the user's main purse, as plain ones do. That costs a second purse in each. Speaking for the wallet is shorter, but a `Cancel` in the plan has none.
The examples' auction was not used, since it pays the purse that closes it, and the audit needs fuel and money apart.

With one deployment in each cut, a test shows every money purse ending the same under both.

## The audit

Plain calls interleave within a cut, so the audit can judge only an auction's net effect, and of a lane only its sum. Keeping that and allowing `faulted` would have been least work.
It would pass a lane that pays the wrong truck. A service's call is atomic, and receipts are in the order of running, so a model in Java names each call's one right outcome.
The old checks still run. Three of their assumptions did not hold:

- A service refuses calls from its end on, before any receipt says so. The audit takes that time from the plan.
- Its stacks go home after its last word, perhaps cuts later.
- A follow-up can have a debit, of the service's own address. One of a user's purse is still a violation.

## First figures

`bench ledger`, one thread, 8,333 a second, 2 million purses, before any speed work. **The machine was busy**: for the last two seeds its load average was about 50, on 32 cores. The first pair ran at once, and the others in turn.

| Seed, seconds | Plain, a second | Services | A cut's p50 / p99 in ms: plain | Services |
|---|---|---|---|---|
| 71, 18 | 10,292 | 16,728 | 35 / 146 | 22 / 62 |
| 72, 30 | 14,397 | 23,601 | 26 / 132 | 15 / 166 |
| 73, 30 | 15,660 | 23,095 | 24 / 120 | 15 / 186 |

Services are 1.5 to 1.6 times as fast. Their p99 was worse in two runs of three, and the cause was not sought. From 18% to 20% of all deployments abort.

## Under faults

- **The simulator**: 540 runs of 190 new seeds passed: 190 of `services`, 160 of `both` and 190 of `upgrade`.
  We first guessed that the workload exercised timers. But a planted early timer took 70 s to find, since a claim seldom finds its lane empty. Loads now go out late, and it takes 9 s. The last 360 runs had that.
- **An audited devnet**: 4 validators, 600 a second with other shapes and old auctions. One was killed, one paused, one wiped, and then all killed. Of 54,160 deployments 582 went unserved, and there was no violation.
- **The witness** made five runs on that machine:

| Run | Result |
|---|---|
| 4 validators: `kill`, `pause`, `wipe`, `blackout` | Broke `waits-recover`. At a load average of 170 the load began 26 s late, so 6 of 12 lanes expired, and their calls waited. Hence `--lead` |
| The same, with a longer lead | Called clean, but worthless: the machine's clock jumped by minutes, and nearly all the load expired. A promise that nothing tested does not fail a run |
| The same again | Clean, with 16,193 calls and openings checked |
| A build whose aborts refund the payer for one amount in 50 | `calls-are-atomic` broke 14 times, and nothing else did. Supply and states all agreed |
| 7 validators: `kill-leaders`, `rollback`, `corrupt-state`, `kill-recovering`, `minority` | Every promise of money and history held, over 30,064 calls and openings. **Two of time broke** as the killed leaders came back: a silence of 2,609 ms and a p99 of 3,689 ms. The load average was 194. |
| The same seed and rounds at `e432dd58`, on 20 cores of their own | Clean, with 68,518 calls and openings checked |

None of this covers calls between services, `collect`, assets or upgrades.
