# One TypeScript process falls behind at the peak

- Ids: N44
- Status: open
- Found by: a model developer, on real validators
- Test: none yet
- Exposed: a single Node.js process that sends hundreds of deployments a second
- Meanwhile: spread the load over several processes

At 833 deployments a second its p99 was 4.3 to 6.3 s. The CPU that it spent on each submission rose, for [no known reason](../short-receipts.md). It was not measured again. It is a matter of one process's CPU, which no deterministic test shows.
