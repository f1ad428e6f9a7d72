# A kept name that is made late is listed as empty if only an upgrade sends on it

- Ids: `web/state-misses-late-kept-name`
- Status: open
- Found by: a model developer, on real validators
- Test: [`ContentsTest.soIsOneThatIsMadeAfterAReceive`](../../ledger/state/src/test/java/tollgate/state/ContentsTest.java)
- Exposed: readers of `state --channel` for a kept name that the first version makes after a receive and never sends on
- Meanwhile: make kept names in the outermost `new`, or read `state` with no channel

**How it showed.** With `for (<- go) { new paid in { upgradable ... keeps paid ... } }`, the upgrade's message is listed as `#2`, and `state --channel paid` gives nothing, with exit 0.

**Cause.** It is what is left of [the same bug for early names](state-misses-upgrades-channel.md). `Spellings` cannot tell such a name's number from the code, and the message's sender is another program.

**No fix was tried,** for lack of time. The waiting contract that takes upgrades has captured the kept names, so `Inspection` could pair those with the words after `keeps`.
