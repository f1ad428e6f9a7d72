# A payment that ran, or could still run, was said never to have run

- Ids: `clients/n21-false-expired`, `commands/x1-invalid-then-runs`, N21, X1
- Status: fixed
- Found by: a model tester
- Test: [`HandoverTest.thoseWhoHaveLeftCannotCallAPaymentExpired`](../../clients/java/src/test/java/tollgate/client/HandoverTest.java), [`OneValidatorsWordTest.whatLaterRulesMayTakeIsNotInvalid`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

After a handover, one former and one present validator made a client say `expired` of a payment that had run. Under rules 3, a window of three days was `invalid`, and ran after the switch.
By reading, one validator's `pruned` also became "it will not run now".

**Cause.** Witnesses were counted among the validators of the file that was opened, and a third of them were believed about any `invalid`.

**Fix.** Only members of the newest committee count, at the addresses that it gives. Before either fate the client asks everyone for handovers, and needs a certified checkpoint that is under 30 s old, and for `expired` past the window.
Asking alone would not do, since all who are still in reach may have left and lie; an epoch that has ended certifies nothing fresh. The two reasons that 0.4.0 gives for limits of its rules are taken as `not-admitted`.
An error that is not borne out is reported as `unconfirmed`.

**Cost.** One request to each validator, and up to 1 s if one is paused. A stalled network, or a clock that is over 30 s ahead, gives `unknown` in place of `expired`.
For 30 s after a handover, a client that reaches no honest validator at all can still be misled by over a third of the former committee.
