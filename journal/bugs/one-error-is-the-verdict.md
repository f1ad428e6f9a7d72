# One validator chose the error of a read, such as "it never ran"

- Ids: `apps/liars-error-is-the-verdict`, `apps/liar-blocks-events-from-0`, `break-clients/liars-unknown-is-the-verdict`
- Status: fixed
- Found by: a model tester, on a devnet with a proxy in front of one validator
- Test: [`OneValidatorsWordTest.oneValidatorDoesNotChooseTheErrorOfARead`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

**How it showed.** `tollgate receipt ID` ended as `expired` for a payment that had run, in 24 of 24 look-ups. On a pruned network one validator's `bad-request` stopped every follower from 0, and hid `pruned`.

**Cause.** Errors of any code counted together as denials. One outranked any number of `pruned`, and the last to come was reported.

**Fix.** Errors add up only by code (`Denials`), and a code needs as many witnesses as a page does. Only `unknown` is passed on from one validator, and only of what would prove itself, such as a receipt. At first that held of names too, where it means "retired"; a second model tester showed it. To a look-up by id, `expired` and `invalid` are false answers, since no validator can know them of an id.
The command words `pruned` itself, and ends every other failure of a look-up with the way to settle the payment.

**Cost.** A read that validators turn down with different codes asks more of them.
