# A returning validator can take over 60 s to serve again

- Ids: N23, N28, N35
- Status: open
- Found by: a model developer, on real validators and in the simulator
- Test: none yet
- Exposed: validators with little spare CPU or a large ledger, or whose near peers lie
- Meanwhile: leave CPU to spare, and take the next validator down only when the last is ready

| Case | Seen | Cause |
|---|---|---|
| 97 of 300 return at the peak with other shapes, on about a core each (N23) | 18 of 224 took over a minute. With 20 million purses a wiped one was ready after 195 s | Too little spare CPU for the replay, and a fetch of changes takes as many round trips as the whole |
| A power cut everywhere, with a large ledger (N28) | No receipt for 38 to 57 s | A replay from cold disks |
| Liars who serve slowly (N35) | In the simulator of 0.3.0, one wasted 20 s, and eight near ones a minute | A slow server cannot be told from a slow link until another has been tried |

None was measured again for this release. The first two need more cores and disk than the simulator models. For the third it could show the bound, and no one has written that test.
