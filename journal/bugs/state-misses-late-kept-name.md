# A kept name that is made late is listed as empty if only an upgrade sends on it

- Ids: `web/state-misses-late-kept-name`
- Status: fixed
- Found by: a model developer, on real validators
- Test: [`ContentsTest.soIsOneThatIsMadeAfterAReceive`](../../ledger/state/src/test/java/tollgate/state/ContentsTest.java)

**How it showed.** With `for (<- go) { new paid in { upgradable ... keeps paid ... } }`, the upgrade's message is listed as `#2`, and `state --channel paid` gives nothing, with exit 0.

**Cause.** It is what is left of [the same bug for early names](state-misses-upgrades-channel.md). `Spellings` cannot tell such a name's number from the code, and the message's sender is another program.

**Fix.** `Inspection` also asks the contracts that wait on the deployment's published names. Each has captured the real names, and `Spellings` gives the words for its slots. That finds any name that such a contract uses, kept or not, whichever run made it.

That still missed the names that a factory makes for each call. So a word that neither way ties to a name is now looked for among all of the deployment's terms, a page at a time (`ContentsTest.soAreThoseThatNoPublishedContractHolds`).

**Left.** A word that the source gives to two names lists only those that the index finds, if it finds any. `state` with no channel lists all.
