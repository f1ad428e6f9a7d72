# Trying the fixes of 0.6.0

A model tester that wrote none of the fixes tried them with new inputs, on real processes and a crowded machine.

| Tried | Seen |
|---|---|
| Over a third of 4 and of 7 restored under load, beside those that missed the same cuts: by `tar`, hard links, `rsync -rc` and `--inplace` | In all five tries they waited for 35 s, named the silent, and certified no second history. `rsync`'s were not noticed as copies |
| Restores and wipes within the limit, a restart of all with one 20 s late, and a restart beside a ready third | No operator was needed. Three runs were read back in full, of 4,787, 6,858 and 14,710 deployments, and nothing was lost |
| A restart of four, with one restored or wiped | It waits for `resume`, as [designed](trusting-a-disk.md). The advice was to start the one that ran, and `devnet up` waited out its time. Both are mended |
| Six programs that draw on a sponsor, and six files to sign, by the command and TypeScript; two drafts in Java | Refused where they draw. Plain `sign --key` still signs a file that makes the key the caller, or draws on it while another pays: those are ordinary requests to pay |
| Terms by the command, both clients and Chromium, after an upgrade from 0.5.0; all but TypeScript after a wipe too | Right, but [a flaw behind an import drew no warning](bugs/old-bytes-keep-their-flaws.md). Mended |
| 24 ways to speak for the deployer, 7 to be paid twice, and 9 textbook programs | [Two on open names](bugs/import-speaks-for-deployer.md) and [one with a funding slot](bugs/try-skips-a-mark.md) proved. Both kinds lost tokens, and are now refused. The textbook programs prove |
| Six guarded sends that 0.5.0 proves | Two are refused, and need `asDeployer`: an owner kept in the state, and `n < 9 and (w == admin or w == deployer())` |
| The explorer: a lot listed three times, 230 late bids, an equal rival bid, an unknown id | Right. Pruning and the ten minutes were not tried |
| Times, regions' spellings, passwords, crossed addresses, a file's owner and mismatched upgrades | Right |

**Timing.** The first runs of 4 and 7 shared eight cores with a third network and builds. Restarts took up to 49 s, and the witness's checks of waiting time failed. Later runs of 4 and of 7 were clean. The latter was repeated once, since its load had failed to start.

**Replaced tests.** The fault tests that were changed are as strict, and the deleted ones tested code that is gone. `tools/upgrade` now waits 300 s for the switch, where it waited 30.
