# A purse bound to a source that looks up a registered name cannot be spent

- Ids: `edges/bound-purse-locked-by-a-registry-name`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DeceptionTest.aPurseIsNotBoundToAProgramThatLacksARegisteredToll`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Steps.** A till registers its name. `pay.rho` looks up that URI and pays it from `wallet`. Run `purse new bound.purse --only-program pay.rho`, pay in 5,000, and `deploy pay.rho --purse wallet=bound.purse`. There is no fault and no stranger.

**Expected.** The till is paid, or `purse new` refuses.

**Seen.** The unchanged source is rejected: "may be spent only by program …". So is its build against the network. Its offline build has the right hash, but offers a toll of 0 where the till takes 8. `deploy` refuses that, and with `--allow-faults` it faults. Stating an offer would change the hash. The 5,000 stay locked.

**Cause** in 0.6.0 (read; the hashes and the control bear it out). `tools/cli/src/main/java/tollgate/cli/user/PurseCommand.java:91` proves with no network, and line 92 refuses only open names. `deploy` asks the network for the registered name's type (`Linking.java:66`), and that toll becomes part of the program's bytes.

**Fix.** `purse new` proves the program's source with no registry. If that asks for a registered name and gives the same bytes, it refuses as `toll-unknown`. So an offline build is refused like its source.

**Cost.** It also refuses a look-up of a name with no toll, or beside an import that it cannot prove offline, and a program with no source that trades names. Purses that are locked already stay so.
