# A kept name that is made late is listed as empty if only an upgrade sends on it

- Ids: `web/state-misses-late-kept-name`
- Status: fixed
- Found by: a model developer, on real validators
- Test: [`ContentsTest.soIsOneThatIsMadeAfterAReceive`](../../ledger/state/src/test/java/tollgate/state/ContentsTest.java)

**How it showed.** With `for (<- go) { new paid in { upgradable ... keeps paid ... } }`, the upgrade's message is listed as `#2`, and `state --channel paid` gives nothing, with exit 0.

**Cause.** It is what is left of [the same bug for early names](state-misses-upgrades-channel.md). `Spellings` cannot tell such a name's number from the code, and the message's sender is another program.

**Fix.** `Inspection` also asks the contracts that wait on the deployment's published names. Each has captured the real names, and `Spellings` gives the words for its slots. That finds any name that such a contract uses, kept or not, whichever run made it.

That still missed the names that a factory makes for each call. So a word that neither way ties to a name is now looked for among all of the deployment's terms, a page at a time (`ContentsTest.soAreThoseThatNoPublishedContractHolds`).

That still listed only some of the names that share a word, if the index found any. Now there is one rule: the index is used only if the code tells the number of the name at *every* use of the word
(`ContentsTest.everyNameThatIsSpeltAlikeIsListed`). The limit of 64 names went with the guessing. The price is that a kept or late name of a large plain contract is read page by page, even with a key.
