# A join that is turned away for its weight halts every validator

- Ids: none
- Status: fixed
- Found by: a model developer, whose test of another limit took the same path
- Test: [`HeavyTermsTest.aJoinThatIsTooHeavyForItsMessagesIsDroppedIfItComesLast`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java)

**How it showed.** One deployment sent six messages of 960 KB, and then joined them. The cut ended with `invariant broken: the terms hold what came in and did not leave`. It was in rules 5 only, before their release.

**Cause.** The receive was dropped as `size-limit`, and its reserve sent home. Then it was parked as well. The limit's own test had a message come last.

**Fix.** A term that is turned away counts as taken.

**Cost.** None.
