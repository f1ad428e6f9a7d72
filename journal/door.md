# The door under a flood

## The problem

Ten thousand hostile deployments a second, spread over 300 doors, are 33 at each: no door can see a flood. Yet whatever one door
admits, all 300 validators check and run. The API's budget for waste ([api-under-flood.md](api-under-flood.md)) deals with what is turned away.
This is about what is valid and paid for.

## The design

We priced the freight workload first (20,825 deployments, in modelled microseconds): the medians of its kinds lie from 118 to 236,
and the dearest, a long payout, was 314. So there is a wide gap between honest and bloated. Everything up to 400 from a source and payer in
good standing enters freely, and all else shares an allowance that is fixed for the network and divided by the number of lanes.
A flood of any size then costs each validator the same few percent. What no door can know beforehand (refusals, copies, runs that
a deployment wakes, one payer's total) is learnt from final cuts, which all doors see.

Rejected without building:

- **A rate for each source.** One honest connection carries hundreds a second, and a hostile one five.
- **Switching a busy payer off and on.** The feedback takes 400 ms, in which a flood gets 4,000 in. All doors instead admit a
  fraction of that payer's submissions, which converges.
- **A share for each program.** It would stop a flood of one tiny program, but a few hostile deployments of another could then throttle a
  network whose honest traffic is all transfers.
- **A home lane for each payer.** It adds a hop to every honest deployment.

## What failed

Runs are of 8 or 16 validators with regional delays and 833 honest deployments a second, on one shared 32-core machine whose load
average was 40 to 130. The counts are sound and the waits are rough. The quiet p99 was 530 to 570 ms.

1. **One queue, fair among sources.** The flood used 2,048 connections, so an honest connection was one source in 257 at its door, and
   its mean wait there was 156 ms over a run. Large deployments, and sources whose last one failed, now wait in a slow line with a
   tenth of the budget.
2. **Tiny deployments that wake long runs** are light, paid for, and spread over 1,000 keys. 4,500 a second got in, and the honest p99 was
   1,678 ms. The long runs that the same senders were refused now count against their standing. After that the p99 was 486 ms once
   the flood was 15 s old, but over 2 s in its first four seconds, on cold validators, while each new connection used up its credit. We then cut that
   credit from five refusals to two.
3. **Honest traffic earned the flood its room.** Each light deployment added 40 to the allowance, for long lists that turned out to be
   light themselves. It adds 10.

With all three fixed and all kinds mixed, the honest p99 was 507 ms from the flood's 20th second on, and 1,684 ms before that.

## What remains

A sender with many keys and connections who sends only light, funded deployments is a customer, and can load the network as far as
its fees go. The first seconds of any flood cost the most, since new sources start in good standing and the checker is not yet compiled.
