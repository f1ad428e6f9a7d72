# `host stop` lists validators as stopped while they run

- Ids: `ops6/host-stop-says-stopped`
- Status: fixed
- Found by: a model tester
- Test: [`FoundingCommandsTest.aHostFindsItsValidatorWhateverBecameOfItsLogs`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java), and `aHostDoesNotStopAnotherKeysValidatorThatHasItsDataFolder` beside it

**How it showed.** After the log folder was moved, or emptied and `host start` run again, `host stop` exited 0 and listed four validators as `stopped`. All four still served.

**Cause.** A validator was known only by its `pid` file and the config's path on its command line. `host status` and the `devnet` commands had the same mistake.

**Fix.** `LockHolder` also finds the validator that holds the data folder's lock, in `/proc/locks`, if the folder is stamped with the same key. So one that `tollgate node` started is listed and stopped too.
If one validator's config is gone, and it runs on a data folder beside the others', `status` and `stop` fail as `config-lost` and name its process, where they left it out.
`host start` still fails beside a validator that it did not start, whose settings it cannot know.

**Not taken.** Trying the lock: a `status` at the wrong moment would turn away a validator that starts, or halt one that moves to the next epoch.

**Cost.** Each look at a validator reads its config and `/proc/locks`.

**Limit.** With no true `pid` file, a validator is missed while it holds no lock: as it starts, for a moment between two epochs, or once its data folder is deleted. So is one in another PID namespace.
