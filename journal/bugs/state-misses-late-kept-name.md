# A kept name that is made late is listed as empty if only an upgrade sends on it

- Ids: `web/state-misses-late-kept-name`
- Status: fixed
- Found by: a model developer, on real validators
- Test: [`ContentsTest.soIsOneThatIsMadeAfterAReceive`](../../ledger/state/src/test/java/tollgate/state/ContentsTest.java)

**How it showed.** With `for (<- go) { new paid in { upgradable ... keeps paid ... } }`, the upgrade's message is listed as `#2`, and `state --channel paid` gives nothing, with exit 0.

**Cause.** It is what is left of [the same bug for early names](state-misses-upgrades-channel.md). `Spellings` cannot tell such a name's number from the code, and the message's sender is another program.

**Fix.** `Inspection` also asks the contracts that wait on the deployment's published names. Each has captured the real names, and `Spellings` gives the words for its slots. That finds any name that such a contract uses, kept or not, whichever run made it.

**Left.** A late name is still not found by its word if another's run made it, or it is past the 64th, and no contract on a published name uses it. `state` with no channel lists its messages.
