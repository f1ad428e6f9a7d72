# An import's answer with a stack and a member was not tested, or did not compile

- Ids: none
- Status: fixed
- Found by: `GeneratedSourcesTest`, on its first runs
- Test: [`GeneratedSourcesTest`](../../calculus/soundness/src/test/java/tollgate/soundness/services/GeneratedSourcesTest.java), [`NamedValuesTest.aMemberThatIsNewerThanItsReaderAborts`](../../ledger/state/src/test/java/tollgate/state/NamedValuesTest.java)

No release had enumerations, so no stored program has either flaw.

| Seen | Cause | Fix |
|---|---|---|
| After `let (state, back) = lib.echo(pay)` in a block, `state` could be a member that an upgrade of `lib` had added. So `if (state == A) ... else ...` took it for the other one | A block that returns such an answer drops it. The compiler skipped the test for every answer with a stack in a block, and not only for those | Only a call that is returned at once goes untested |
| A service that called a method with the result `(Option<State>, Stack)` was refused: "a binder does not take the next free slot" | The loop that tests a list took its slot before the later columns had theirs | All columns are bound first |

**Without the fixes.** 47 of 200 seeds fail by the first, and 7 of 10 by the second. With them, 400 pass.
