# `no-receipt` gave a last moment, and the payment ran after it

- Ids: `payment-runs-after-its-last-moment`
- Status: fixed
- Found by: a model tester
- Test: [`StallTest`](../../tools/cli/src/test/java/tollgate/cli/user/StallTest.java)

**Seen.** Behind a long queue, a payment ran 27 and 34 s after the error's `untilMs`. A script that waited that out, checked its books and signed again would pay twice.

**Cause.** The window's end was the last moment only before rules 8, which queue a final deployment.

**Fix.** The error gives no time. It and the manual say that only `expired` makes another safe.

**Cost.** The error's JSON has no `untilMs`.
