# Changing the committee, and the way back from disaster

The restart at the boundary has since [been replaced](changing-the-committee-in-place.md).

## The problem

Up to 0.3.0 the committee was fixed at genesis. A leaked key or a departed operator used up the fault limit for good, and with a third of the disks lost the
network stayed stopped. Indexes into the committee are everywhere: lanes, voters, links and the vote log. A network that never changes must not pay for any of this.

Only the chosen options were built. The others were weighed by argument.

## The boundary

| Option | |
|---|---|
| Change the members inside a running consensus | No pause, but every class that holds an index or a quorum needs two committees, while votes run several views ahead |
| **End the epoch at one final cut, and build the validator again** | Chosen, as Sui does. It is the restart that is already tested. Consensus learns only that its first anchor need not be at height 0 |

The old consensus is not told. It goes on finalizing cuts that no one runs, so a validator that restarts at the boundary can still become ready and vote for the last
checkpoint. That vote is repeated, since no later checkpoint can stand in for it.

## Naming the next committee

Released clients encode a checkpoint again to hash it, so it can gain no field.

| Option | |
|---|---|
| A record in the state | Records have no proofs |
| The operators' approvals alone | They do not say which of two approved changes won, nor at which height |
| **Seal the lineup into the last checkpoint's cut hash** | Chosen. No other checkpoint changes by a byte, and the ledger knows nothing of it. The last cut has no short receipts, since no finalization matches the seal |

The same mismatch keeps a validator of the old epoch from loading the last snapshot and running on past it.

A committee holds its predecessors, and holds a checkpoint's votes to the one of that height. So history, snapshots, the fork watch and `verify` did not change.
Users sign the first epoch for ever: signing the current one would void whatever was in flight, and guards against nothing, since judged ids carry over.

## Those who miss it

Links join one epoch's members. Carrying handovers over them would have meant links across epochs, and a new frame. The API already has to serve handovers to clients,
so a validator that stands still for 2 s asks there. The price is that validators must reach one another's APIs, or be given an updated file.

The first sketch took the epoch from the network file. Operators who all updated it early would then have left the old epoch with the last state unsaved. The data folder decides.

## Disaster

| Option | |
|---|---|
| An offline tool merges the surviving disks, and operators sign a new start | A second way to decide what is final, a second kind of handover in every client, and whole disks to send between operators |
| **Let the old epoch finish, with lost disks voting above all that the survivors show** | Chosen. About 20 lines in consensus. The cuts and blocks come by the usual fetches, and clients see a usual handover that also lists survivors |

A lost validator may contradict its forgotten votes in views that no survivor has a certificate for. A survivor that stayed up could still hold those votes in a tally: of 7, three
forgotten skips and two survivors' would skip a view that the same three and two other survivors finalize. So every process is restarted, and a recovery has its own fingerprint on the links.

It needs a quorum's keys. Without them nothing that a client trusts could vouch for the new epoch.

## Measured

`tools/handover`: four real validators on a shared machine with a load average of 50 to 100, at 50 deployments a second from a client that knew only the genesis.
One run, 5,000 sent, none unserved, and a clean audit. Waits between the steps were under 0.25 s.

| Step | Longest wait |
|---|---|
| A fifth is added, and is not yet running | 3.0 s |
| One is removed | 3.0 s |
| A dead one is replaced | 4.1 s |
| Two of four disks are lost | 27 s, which includes the operators' commands and four starts. In an earlier run, 9 s passed from a wiped validator's start until it was ready |

Saving the state and building the validator again took 0.3 s of that, on a small ledger. The rest is linking, and the usual way to become ready. Nothing was measured above five real validators.

**The first step took 12.7 s at first.** A validator that has not heard from everyone waits 10 s before it trusts its log, in case its disk is a backup, and a new member has always yet
to start. That wait is now skipped in an epoch's first 10 s.

**The first recovery stalled in 2 of 4 seeds.** Only one survivor had come far enough to have pruned the cuts that the others lacked, and consensus wanted more witnesses before it fetched a
snapshot. In a recovery one is enough.

## Shortening the pause

The witness saw receipts stop for 3 to 6 s, against a bound of 2. On quiet cores it was 2.7 s: 0.3 to save and build again, 0.55 to ask peers, 1.3 to pass the fence, and the rest for a client to try again and be served.

**The first term of every epoch was skipped,** which had passed for part of the start. Views start again in each epoch while heights go on, and a validator dropped any cut whose height was above its view. So a handover cost one failed term for each 1,024
heights of history, with growing timeouts: nothing in a test, and by arithmetic hours for a network a day old. A test of the pause's length found it.

| Change | The longest silence, on real validators at 150 to 400 a second |
|---|---|
| Before (7 validators) | 2,818; 2,683 |
| First cuts are held, and a process that was ready and ran the last cut needs no fence (13) | 2,171; 1,814 |
| Links are kept (13) | 2,662; 1,598; 1,806; and 2,554 with four dead. The first broke both bounds |
| **The last save is not paced, and the door opens without waiting for a new cut** (7, on cores shared with other work) | 1,131; 1,046; and 959 with two dead |
| The same, with the third row's 13 validators and seed | 1,367; 1,207; 1,579; and 1,910 with four dead. Clean |

The third row's door was meant to open early too, and still waited for history to hold a new cut. The save had kept the pace that leaves room for cuts, when there were none to run. What is left of it grows with the changes since the last snapshot.
Validators now move so nearly together that `committee submit` once found every API down, so following a committee tries again for 5 s.

A fence guards against an earlier run's votes. A restored disk may replay the last cut too, and then has forgotten its votes in the next epoch. But it cannot become ready in an epoch that a quorum has left, so it keeps its fence. The planted bug that drops this
condition is caught only if the peers have restarted as well, since otherwise they show it its votes in time.

Links are kept for large committees' sake: 300 validators took 3.5 s to bring back a third of theirs. Tagging each frame with its epoch would have cost every network a byte and a second kind of link. A farewell and a new hello on the same connection cost nothing between handovers.

Two of seven, with the leader among them, now tell each of the simulator's lies across two handovers. None found a fault.

Not tested: timers and auctions across a handover in the simulator, though the real load has them; a damaged last snapshot.
