# A program that a later checker accepts would split a network that still runs rules 4

- Ids: C
- Status: fixed
- Found by: a model that read the code
- Test: [`OtherRulesTest.soItIsUnderLaterRulesThatKnowOnlyTheOlderVersion`](../../ledger/rules3/src/test/java/tollgate/rules3/OtherRulesTest.java)

**Cause.** Only the door asked whether the rules in force run a program's version. A lying lane could put a newer program in a cut, where new validators would run it and old ones could not read it.

**Fix.** A cut drops an entry whose program is too new before it weighs anything, and asks `Rules.admit` of every program. No version past 2 exists yet, so the test uses rules that stop at version 1.
