# The witness's default run left out the rounds that failed, and some checks became looser after 0.3.0

- Ids: T1, T7, T8, T11
- Status: open
- Found by: a model reviewer, by comparing the tests of two releases
- Test: none yet
- Exposed: no user directly; the tests could miss a bug
- Meanwhile: read the audit's list of what it could not check

**Mended (T1).** `lie`, `handover` and `handover-missed` ran only if named. They now end the default run. With them it was clean on 8 and on 13 validators, one run each, at 200 deployments a second and with 200,000 purses, where the defaults are 833 and 2 million.
The witness still does not follow members that join or leave.

**Left.**

- The audit judges a carried payout only at the end, and calls a mismatch in the last 5 s unchecked, which still counts as clean (T7). A kept deposit has the same grace (T8).
  This has no test. One was tried, but no payout of `ShapesTest` is carried, so it needs a history that has one.
- A third of 300 lanes that lie for 70 s became 16 doors for 10 s (T11).

[The flood bounds](floods-get-more-in.md) are back.
