# One brake, which tells a long path from a queue

**Problem.** Doors allowed 1.2 s of work under way, from block to certificate. When 99 of 300 validators were killed at 10,000 a second, the wait with no queue rose to about 1.1 s, and over a quarter of the load was shed on half-idle machines. A window that is smaller than the path lowers the rate, and the lower rate shrinks the window. Retries entered only near the best wait ever seen, so they never did. The pace took any certificate over 400 ms for a short core, and lengthened the round further.
Four validators show the same, with one dead and another's syncs at 300 ms: 2,332 of 3,500 a second were carried, and 44,757 went unserved.

**Options.**

| How to know the path | Verdict |
|---|---|
| The least recent wait, as TCP's BBR does | This was the old rule. It learns of a longer path only by draining, which is the shedding |
| A larger window while few cuts are uncertified | Not built. One more threshold, and right for one length of path |
| Pings | Not built. They miss fetches, pauses and batching |
| The time from a block's arrival to its finality | Not built. When cuts are full that holds the queue, so the window would feed itself |
| **The time from a cut's proposal to its finality** | Chosen. It has the same voters, links and disks as a receipt, and waits for no execution and no room |

`Brake` measures that round. A door takes 1.875 rounds for the path, and allows 1 s of queue beyond it. The pace slows only when a certificate takes longer than a round. A lying leader can stretch the round, which makes doors more lenient, up to a path of 3 s.

The leader had a window of its own, of 4 MiB a core from proposal to certificate. At 3.3 MB a second that is 1.2 s, so by arithmetic a long round would have filled it too. It is gone: the `Allowance`, which [bounds the ledger's queue](binding-finality.md), is the one window.

When every vote is needed, the slowest machine's run is part of the path, and no round shows it. So a door gives retries more room by the square of its own idle share. That share used to count only below half a core, and by its fourth power, which left nothing at the third to a half that the survivors of the real run used.

**Measured.** The same four validators carried all 3,500 a second, on half of their cores. With the round alone, a path of 2 rounds and 750 ms of queue, the wait was 1,309 / 2,710 ms. With the rest, but before the two fixes from the run of 300 below, it was 1,241 / 1,656. Each is one audited run on a busy machine.

**What it costs.** In a true overload those who get in wait longer. Four validators that shared two cores were offered 7,500 a second, twice each, on a machine that was busy and whose builds differed in much else:

| | Carried | Median wait of those served | The same after it, at 1,200 a second |
|---|---|---|---|
| Before | 3,699; 3,417 | 1,494; 1,506 | 496; 531 |
| Now | 3,058; 3,693 | 2,058; 2,660 | 600; 669 |

The rates are within the noise. Retries still keep the cores full after an overload, until their windows close.

In the simulator, with one of four dead and another's syncs at 300 ms, doors admit all of 10,000, and 5,488 if they are not told the round. With a needed validator that can run only 500 or 1,000 of the 1,500 offered a second, the network carries what that one can. At 500 there is first one silence of 4 s, for a cut of 2,550.

**On 300 real validators** of two cores, at 10,000 a second, on hosts with 7% of their time stolen and 50% at worst. With 99 killed the network carried 5,300 a second. That was no fault of the doors: every vote was needed, and one validator with a third of its time stolen ran cuts 96% of the time, behind a queue of 1.1 s.
But with no fault, up to a quarter of the submissions were turned away, for two wrong reasons. A door took its own wait to run off its room, though those cuts were in its backlog already. Doors that ran 400 to 700 ms late shed 29%, and the quickest 2%. Now only the wait for checks counts. And the slowed pace added 50 to 130 ms before a cut's proposal, which no round shows, so retries found no room. The path now includes it.

**Left.** `Lag` still tells a door that its own validator is behind the quorum. The pace still follows busy cores, since fewer cuts leave those more time.

**What failed,** in the model of doors.

- Dropping the rule that an idle core lets retries fill the whole room. A fast network then took 5.6 s to fill from rest, against a bound of 4.
- Taking the last cut's wait to run off the retries' room. The signal comes late, so the network ran dry: a fivefold burst took 11 to 12.5 s to serve, against 9.8.
- A path of exactly 2 rounds. The p99 five seconds after a burst was 542 to 592 ms, against a bound of 540. The factor of 1.875 was chosen for that.
- A queue of 750 ms. A fivefold burst took 9.5 to 10.3 s over seeds and factors, against a bound of 10. The network is full throughout, so only a longer queue, which starts the shedding later, could help.
