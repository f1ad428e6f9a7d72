# A payment ran after its client had said that it would not

- Ids: `users/pruned-by-wrong-clock`
- Status: fixed
- Found by: a model tester
- Test: [`SubmitTest.norThatItWillNotRunNow`](../../clients/java/src/test/java/tollgate/client/SubmitTest.java); [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "a clock that is ahead"

**How it showed.** The client's clock was an hour ahead, and one liar answered a payment `pruned`. The command and both libraries said that it would not run now. The liar then sent it, and it ran.

**Cause.** One validator's `pruned` was believed if the client's own clock said that the window had closed.

**Fix.** It takes over a third of the committee who say `pruned` or `expired`, and no clock.

**Cost.** With `--validator`, an old deployment ends as `no-receipt`, and no longer as `pruned`.
