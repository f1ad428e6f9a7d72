# Reading a contract's terms

**Problem.** A carrier could not see whom an escrow pays ([the bug](bugs/terms-unreadable.md)). Blocks are pruned in minutes, history holds only receipts, and the source in a program is any text that its author chose.

**Choice.** A deployment's id is the hash of its intent, which holds the program's hash. So the intent's bytes prove themselves, with no Merkle path. Rules 6 keep them as a record under the id. It is written only if the deployment
is still stored at the end of its first cut, is paid with the program's deposit, and goes with the deployment's own record. Bids and transfers keep none. A service has it in its charter.

## Where to keep them

| Option | Snapshot of a million open auctions | CPU for an opening | Verdict |
|---|---|---|---|
| Nowhere, as in rules 5 | 1,172 MB | 95 µs | |
| A record of its own | 1,400 MB | 102 µs | Chosen |
| At the end of the deployment's record | 1,353 MB | 99 µs | Each call would load it, and a page loads the record of every deployment that its terms refer to, at up to 64 KiB each. It is found by serial, so a contract with no name, such as an upgrade, would need an index as well |
| In history | Not built | | A validator that prunes, or begins from a snapshot, would lack it |
| Read out of continuations | Not built | | It has only what was captured, with no names and no proof |

An auction's intent has 174 bytes, and its deposit goes from 34 units to 35. Each figure is one run in memory, in cuts of 100, by the thread's CPU time on a busy host. The third row was a four-line patch that only wrote the bytes.

On the freight workload, where few deployments stay, no cost to the rate could be told from the noise. Over five seeds of `bench ledger --seconds 30`, one thread of a crowded host did 8,400 to 13,700 a second without the record (median 11,435), and 9,800 to 12,000 with it (median 11,354). A state on disk was not measured.

## The source

The command proves the text again, with the import types and open names from the program's header, and compares hashes. A validator could do that at the door, but the prover searches, has no bound, and changes between releases.
For the same reasons the command gives up after 20 s, and cannot tell a false text from another release's build, so it says not to rely on either. A caller is warned and not refused: a flawed contract may hold tokens that only a call gets out. A bid by `deploy` took 1.21 to 1.31 s in three runs, and 1.08 to 1.18 s with 0.5.0's command.

The explorer checks no hash. The validator serves its script, so a tick there would prove nothing. It names the command instead.

**A wrong guess:** that a name's deployment tells what runs. After an upgrade its verified source is no longer the code that answers. So a name also gives the successor, read from the message that the upgrade replaced.

## Programs of old receipts

The ledger forgets a program ten minutes after its last use. Putting programs in history's volumes would prune them with their receipts, but would change that format and what peers exchange, and let a flood of programs push receipts out.
So each validator has a small log of its own, in which a program that is still in use is written again before its segment goes. A flood can empty it of idle programs, but not touch those of running contracts.

## Services

Views, cells and rows share one route, and are believed as a page of plain state is. An abort is an error that validators must bear out, so a client's value is always a result. All cells come in one answer, so that they are of one height.
