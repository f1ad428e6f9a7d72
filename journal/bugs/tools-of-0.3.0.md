# The tools of release 0.3.0 give wrong verdicts on later data

- Ids: N19, K16
- Status: no fix
- Found by: a model reviewer, by reading
- Test: none: the fault is in released builds
- Exposed: users of the `verify` and `audit` of 0.3.0
- Meanwhile: use this release's, which read old files too

Its `verify` calls a receipt with quotes in its output altered, its audit takes deposits for overcharges, and it reads nothing past a handover.

No change here can reach those builds, and the data that they misread is certified. With the full receipt as the default, they at least no longer meet the short form unasked.
For the same reason it has no test that is expected to fail: one would run only a released build, and nothing could make it pass.
