# Lending room: a run that outgrows its deposit waits

## The problem

[The deposit](deposit.md) is an estimate, and no sound one is affordable. So a run could keep unpaid terms until those took an eighth of the capacity, and then it faulted.
Two small programs armed that for the price of their steps. From then on a recursion in a funding slot, or a call that copied a contract's large state, lost its work, and state that an earlier activation had taken was gone.

Three wishes conflict: no fault, a bounded disk, and no price that a stranger can raise. Before it runs, an honest recursion looks just like a hog. What can give is time.

## The options

Only the last was built. The others broke on paper.

| Option | How it breaks |
|---|---|
| Once the eighth is used, ask the worst case of whatever might outgrow its deposit | A stranger then raises the price of a sealed bid from a few units to 256 or more. Runs that were accepted before are still unbounded |
| Let the activation through, and slow the run afterwards | Each deployment and each timer gets one free overdraft of up to 256 KiB, and those are nearly free |
| Back unpaid terms at a fraction of the price | The fraction that lets a recursion finish is the one that makes the disk cheap |
| Have a toll carry the deposit for its steps, so that a contract within its estimate never waits | It does not cover copies of grown state, which is the common case: any getter |
| Have whoever is stuck behind the run pay | A stranger's junk is then kept at honest callers' expense |
| **Wait before publishing, and lend room in turns** | Chosen |

The first design rejected waiting, because one slow call blocks a contract and all its escrow. That is what `Worker.putOff` answers. It undoes the pairing just as a fault would have, but keeps the call: the contract's
state goes back under its old serial, and the call arrives again later. So in every case waiting is better than the fault was. Where a fault put the state back, so does this. Where a fault lost it, it is now only late.

A run's own activations keep their place, and the whole run stops. Letting its other tasks go on would change the order of its output. `CreditTest` holds three such programs to the output and the steps that they have in an empty ledger.

## The rate

16 KiB a second would fill 256 GiB in 194 days. Divided by how many eighths are unpaid, growth goes with the square root of time, and it takes two years. A faster decay would let a hog stop honest recursions in weeks.
What is lent past the eighth does not count towards fullness, or a hog could in time have paying users refused.

On a devnet of four with a capacity of 2 MiB and its eighth used up, a copy of 150 KB took 9 s, and then a recursion 100 deep took 6 s. Both used to fault.

As a check of the mechanism we made every activation that grows wait, whatever its deposit. Six seeds each of the random programs and histories passed. So did 56 of the machine's 60 stories, and the other four differed only in who came first.

## What is left

- Many payers can each hold a turn, so a hog with 1,000 purses makes 4 KiB take four minutes.
- A contract that takes its state in one activation and grows it in a later one can be held up that long by a caller who has used up its own deposit.

## Refunds and bulk

One dropped term can release 2,600 programs, and each refund is a receipt, a purse and a page. They were done at the commit, past the meter. They now wait in a table, and share the timers' bucket.
Charging for the refund when the program is loaded would have added half a least slice to every call.

Wide messages of lists stored 5.4 MB in a cut, since a tick paid for two bytes. A dearer byte in slices would make every call to a contract with 64 KiB of state a long run, which loses its claim on deadlines. So only
the pacing of carried work pays more, as it does for cold pages, and `LimitsTest` is back at 2 MiB.
