# The bridge: release 0.7.0 opens what is older

## The problem

Rules 3 to 8 are all in the source: a copy of the ledger of 7,871 lines, and over 70 gates of rules 5 to 7. Every change to the ledger steps around them. They cannot just go, since a data folder is a snapshot and the cuts after it, and those cuts need their own rules. What any release stored must open with no step by hand.

## The design

This is built and tested, but [off in 0.8.0](#why-080-keeps-the-old-rules).

Release 0.7.0 has every old rule, and switches at an agreed height. So a node whose folder has no snapshot under rules 7 runs 0.7.0, until it has one.

| Choice | Why |
|---|---|
| 0.7.0 runs in the node's process, in a class loader of its own. The process then starts again in place, by `execv` | A child process would outlive a `SIGKILL` to its parent, and a script cannot see snapshots' rules. Fleets do not go through the script at all. The process id stays |
| The choice is made before any write | 0.7.0 deletes files as it opens a folder. A missing bridge leaves the folder as it was |
| The file `past-the-bridge` is written before this release's first vote | The bridge stays out even if all snapshots are lost |
| A node with an empty folder asks the validators which rules they run | A wiped validator or a new follower then fetches a snapshot, and needs no bridge. An archive or a replay always takes it. So does a node that gets no answer |
| A node builds no genesis and opens no snapshot below its oldest rules | It would compute other results, and report a false drift |
| Validators leave in six turns, 5 s apart | They all get the snapshot at the same height |

A release carries the bridge in `bridge/`. A checkout builds it from the history with `tools/released bridge`.

## What failed

- **0.7.0 as it was released is not enough,** by reading. An idle network offers a snapshot every ten minutes, and a replay can meet rules 8, and halt, before any snapshot under rules 7 is on its disk. `tools/bridge.patch` takes a snapshot at the first cut of rules 7, waits before a switch to rules 8, and adds an entry point. It changes no cut's result.
- **A replay stuck at height 183 for good.** Rules 7 had lasted about 15 s, and history keeps a certificate only every 32 heights. None fell among the rules 7 cuts, so the bridge could save none of them. Validators that lack the genesis's rules now run 96 cuts before they announce the next rules.
- **`devnet up` said that a validator had exited.** During `execv` a process has no command line. The fleet now waits that out.

## The test

`tools/cross-bridge 3` to `6` crash a network of each release with an open auction. Its validators are killed on the bridge, as they leave it, and while they await their turn. Then come a wiped validator, a disk from before the upgrade, lost snapshots, a new follower, a new archive, and replays from the genesis, one of them killed. All four passed, in 200 to 340 s each on three shared cores.

With the bridge on, `tools/upgrade 3` and `6` passed once each. Those cross under load, and `6` has open services.

Not tested: a handover among the old cuts, a checkout without its history, and a disk that fills on the bridge.

## Why 0.8.0 keeps the old rules

**The aim was missed: 0.8.0 runs rules 3 to 8 itself, and the bridge is off.** `-Dtollgate.oldestRules=7` in `TOLLGATE_NODE_OPTS` turns it on, and no old rule then runs outside it. Only the tests do that.

| For deleting them now | Against |
|---|---|
| 7,870 lines of `ledger/rules3`, 73 gates in 60 files, and seven parts of the test suite would go | Those 60 files are the ledger and the machine. Known losses were being fixed in them until the release, and those come first |
| Changes to the ledger would no longer step around old rules | The bridge would be the only way for old data, with the three gaps above untested |
| | Some 30 test classes name old rules, and would be rewritten with no time for a full run after them |
| | The old rules serve an old folder better than the bridge does: with no restart, and with this release's fixes |

Nothing that users rely on waits for it. What any release stored opens whole either way.

## Retiring a version

Since 0.8.0 has the bridge off, an old network passes through rules 7 in seconds, and may never save a snapshot under them. A bridge must be a release whose newest rules lasted on every network that ran it. So the next release's bridge is 0.8.0, and it can retire rules 3 to 7 together:

1. Point `tools/released bridge` at 0.8.0, and raise the numbers in `tools/bridge.patch` by one.
2. Run `tools/upgrade` and `tools/cross-bridge` for each old release with the bridge on, and close the gaps above.
3. Make `BridgeChoice.OLDEST_RULES` the constant 8. Delete the older `Edition`s, `ledger/rules3`, the migrations and `WholeCopies`, and fold their gates to true. Keep the readers of stored and signed forms.
4. Drop the parts `replay4` to `replay7`. The tapes of rules 8 must not change.

Do that first in a release, before other changes to the ledger. A later bridge that itself needs a bridge must carry it, or be built from the last release that had all rules.
