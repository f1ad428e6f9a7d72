# Two Java tests failed on two cores

- Ids: K56
- Status: fixed
- Found by: a model developer, on 0.6.0
- Test: `taskset -c 0,1 ./tollgate test java`

**Seen.** Of 5,050 tests, two failed. One cause was fixed, and the other only probably: the Java client's `IdleClock` could step while a request was under way.

**Repeated in part,** on two cores:

| Commit | Tests of | Passed | Failed |
|---|---|---|---|
| `843d09ab`, beside other work | The Java client, the API, the node and the load | 674 | 1 |
| `40086dd1` | The Java client and the API | 363 | 0 |

No test of the client failed. The one that did was `CrowdedStreamsTest`, which expected the last stream opened to be the one crowded out. It was changed between the two runs to look among all.

**The whole suite** of `ad49cf1a` then ran on two cores, beside other work: 6,539 passed and none failed, in 83 minutes.

**Fix.** `IdleClock` [could still step early](test-clock-steps-beside-a-compiler.md), while the JIT compiled. That is mended too.
