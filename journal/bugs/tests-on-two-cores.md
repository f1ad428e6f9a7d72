# Two Java tests failed on two cores, and the whole suite has not run there since

- Ids: K56
- Status: open
- Found by: a model developer, on 0.6.0
- Test: `taskset -c 0,1 ./tollgate test java`

**Seen.** Of 5,050 tests, two failed. One cause was fixed, and the other only probably: the Java client's `IdleClock` could step while a request was under way.

**Repeated in part,** on two cores:

| Commit | Tests of | Passed | Failed |
|---|---|---|---|
| `843d09ab`, beside other work | The Java client, the API, the node and the load | 674 | 1 |
| `40086dd1` | The Java client and the API | 363 | 0 |

No test of the client failed. The one that did was `CrowdedStreamsTest`, which expected the last stream opened to be the one crowded out. It was changed between the two runs to look among all.

**Left.** The command's tests, which use the real clock too, and all that only compute.
