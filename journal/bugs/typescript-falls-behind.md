# One TypeScript process falls behind at the peak

- Ids: N44
- Status: not a bug
- Found by: a model developer, on real validators
- Test: none, since it is a matter of one process's CPU

At 833 deployments a second its p99 had been 4.3 to 6.3 s, and its CPU for each submission had risen. It was measured again: transfers from one Node.js 20 process to four validators with the regions' delays,
for 12 to 15 s, on a shared machine at a load average of 45 to 80. Each row is one run, but for the first.

| A second | The process has | p50 / p99, ms | CPU for each, ms | Bytes sent, against one copy each |
|---|---|---|---|---|
| 833, three runs | a core | 436 to 450 / 536 to 553 | 1.4 | 1.0 |
| 833, the package of 0.4.0 | a core | 454 / 538 | 1.3 | |
| 1,800 | a core | 653 / 1,057 | 0.6 | 1.0 |
| 2,500 | a core | 2,884 / 6,957 | 0.7 | 1.5 |
| 3,500 | a core | 14,431 / 25,978 | 0.9 | 1.5 |
| 833 | half a core | 801 / 1,376 | 0.7 | 1.0 |
| 833 | a quarter | 31,738 / 39,210 | 1.0 | 2.0 |

It keeps up at twice the documented rate, and caught up after a pause of 2 s. Pairings take 45% of its time at 833 a second, and fewer are made the busier it is. It falls behind only when it has less CPU than about 0.6 ms for each submission.
Then its own backlog passes `hedgeMs`, it sends second copies, and the cost of each rises. That matches the first report, whose machine was probably that short of CPU, but we cannot show it. The copies have the same id, so none pays twice.

It has since been [made to carry 3,000 a second](../second-validator.md#the-typescript-client).
