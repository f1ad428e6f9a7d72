# `host start --archive` does nothing for validators that run, or for an archive's successor

- Ids: `ops4/host-archive-ignored`
- Status: fixed
- Found by: a model tester
- Test: [`FoundingCommandsTest.aHostRefusesNewSettingsForThoseThatRunAndMakesAnArchivesSuccessorOne`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java)

**How it showed.** It exited 0, and the validators went on pruning, also after a restart. `--listen` was dropped too. A key that replaced an archive's on the same host got the default budget.

**Cause.** Configs were written only for stopped validators, and a new one always had the defaults.

**Fix.** An option that would change a running member is refused as `already-running`, before any config is written. A member with no config and no history is made an archive if the host has one that has left, or [is yet to](early-successor-prunes.md).

**Cost.** While a departed archive's key is in the folder, every joiner there becomes an archive. On another host, or under `node`, the operator sets `archive` for a successor, as the runbook now says.
