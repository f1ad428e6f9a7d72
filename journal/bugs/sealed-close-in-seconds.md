# The sealed auction took a `closeAt` in seconds

- Ids: none
- Status: fixed
- Found by: a model tester, in a fix that no release has
- Test: [`sealed-auction.scenario`](../../examples/services/sealed-auction.scenario)

**Seen.** With `closeAt` tomorrow, but in seconds, it deployed and ended a minute after `revealAt`.

**Cause.** [Its minute to reveal](sealed-seller-takes-every-stake.md) had replaced its check of the two times. The command's own check follows a time only through sums, and not through `max`, whose other side may well be 0.

**Fix.** The example has its check again.
