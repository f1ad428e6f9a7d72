# Upgrading to 0.6.0, tried from outside

**The question.** Can an operator who has only the changelog and the manual upgrade a loaded network, and do old data, contracts and clients go on?
A model tester who wrote none of the product tried it on `a549d0a6` or `4e8ccf0d` ("early"), and again on the release candidate, `c85f6f3f`.
**No run showed a loss, a wrong answer or a halt.** The two runs of the witness that were not clean missed bounds on time.

All ran on loopback, with four or five validators of 1 GiB, on 18 shared cores at a load average of 50 to 360. So they say little about waits, and nothing about lost power or large ledgers.

## From 0.5.0

The main trial opens each of 0.5.0's example contracts, an upgradable contract, a direct debit, a timer that pays every 100 ms, and a co-signed payment that is sent only afterwards.
A run of 15 million steps begins just before the switch. Then it upgrades under 109 deployments a second, and finishes every contract with 0.5.0's command.
**Its oracle is the same story on a network that is never upgraded:** 50 deployments' statuses and output, and ten purses' balances and holdings, must be equal.

| Trial | Early | Candidate |
|---|---|---|
| The main one: a change of committee before, during and after; going back to 0.5.0 on an empty disk; a kill in the first start; all killed at the switch; three disks from before the upgrade; a wiped disk; a follower's archive | Equal | Equal |
| The same, with one validator left behind, which then misses a handover and is upgraded while another is paused | Equal | Not run |
| 0.5.0's Java client, TypeScript client and `events`, running all through the main one | Each heard every payment | The same: 1,308, 626 and 3,200 |
| Saved receipts verify with both releases, and every validator serves the old cuts unchanged | Yes | Yes |
| A network of `host start`, and then 0.5.0's command reading receipts of services and assets | Passed | Passed |
| `tools/upgrade 5` | Not run | Passed |
| 0.5.0's 77 TypeScript tests that use a network, on an upgraded one | Passed | Passed |
| The 55 steps of 0.5.0's tutorial, command page and two client programs, on an upgraded network | One differs | The same, with either release's tools |

The step that differs is the auction's deposit: 54 tokens, and not 53. The changelog says so, but 0.5.0's command still announces "up to 53" before it sends.

The main trial's audit found no violation, but called itself incomplete. Several `--beside` shapes are now numbered by time, so 0.5.0's record differs from this release's plan. Old records without them audit clean.

## The witness

Each is `tools/witness/run faults --release` on four validators.

| Build | Rate | Load average | Result |
|---|---|---|---|
| Early | 300, and `--mix 10` | 150 to 220 | **Failed before the switch**, so its history was never checked. A wiped validator was still `filling` after two minutes, and making progress: [a known issue](bugs/slow-return.md). The first upgrade had a silence of 9 s, and p99 waits reached 4.8 s |
| Early | 100 | 140 to 175 | Clean, over 9 rounds and 25,897 deployments |
| Candidate | 100 | 235 to 325 | **Not clean**: a p99 of 2,191 ms, of 2,000 allowed, while one was dead through a handover between releases. All else held, over 10 rounds and 38,786 deployments. Killing all at the switch stopped receipts for 34 s, and 776 went unserved |

A repeat of the last on six other cores was stopped with no verdict, since two of them turned out to be in use. So the candidate's waits in an upgrade were not measured on free cores.

## Data of 0.3.0 and 0.4.0

`tools/upgrade 3` and `4` passed on both builds. So did a trial that kills all, starts three of four, resumes them, and then restores an old disk, wipes another and adds a follower.
Its auction and escrow paid rightly, its slot ran, and over 8,000 old receipts were the same everywhere. Going from 0.4.0 by way of 0.5.0, one at a time, passed early and was not repeated.

## Earlier testers' scripts

| On the candidate | First run | Repeated |
|---|---|---|
| 102 of bugs in 0.4.0, of which 99 pass on 0.5.0 | 96 passed. The same three as on 0.5.0 did not, and three more ran out of time | Those three passed, one at its fourth try, which makes the same 99 |
| 18 of inputs that fail on 0.5.0 | 16 passed, and one ran out of time. In one, `status` gave up after its 3 s, and so called a validator with an expired certificate `unreachable` | Both passed, the second at its third try. All 18 had passed shortly before the candidate |

## The README and the archive

The README's commands, but for `./tollgate test`, ran in a fresh clone: `demo` took 42 s with its build. The release archive was unpacked under a path with a space.
There `demo`, a transfer, a service, an audited load, the 29 scenarios and both clients' installs worked.
All that, and `tools/upgrade 5`, passed again on `60a85ec7`, which has later fixes to the API, the Java client and the command.

## `tools/handover-mixed`

It hung in both of its first runs, by faults of its own. It kills all in a handover that adds an absent member. One that had already run the last cut then rightly waits for `resume`, which the script never gave.
It also waited for each validator to see the epoch end, which one whose peers are dead cannot. Mended, it passed three times of three, in about four minutes each. Its kills race with the handover, so it stays out of the suite: run it before a release.
