# A few tokens stay in receives of programs that retired under rules 3

- Ids: N16
- Status: not a bug
- Found by: a model, from the list of known bugs
- Test: [`OtherRulesTest.aReceiveThatOutlivedItsProgramUnderRules3IsServedAfterTheSwitchesAsBefore`](../../ledger/rules3/src/test/java/tollgate/rules3/OtherRulesTest.java)

A program retired under rules 3, and its receive on an open name still waits, with its reserve.

The manual of 0.3.0 says that `retire()` drops what is parked on the program's own names, and that nothing else expires. So `for (<- @"done") { pay } | retire()` was a way to leave a payment open, and anyone can still set it off.
Its tokens are within reach, as those of any receive on an open name are. To drop it would cancel that payment, where a switch promises that all that is open goes on.

**Wrong guess.** This was called "no fix", since nothing stored was thought to tell such a receive from others. For a program that published a name something does: the name is gone. It could be dropped, and must not be.
