# A follower of 1 GiB with TLS passes that when its API is full

- Ids: none
- Status: open
- Found by: a model tester, on real processes
- Test: [`MemorySharesTest`](../../tools/launch/src/test/java/tollgate/launch/MemorySharesTest.java) is expected to fail. [`LeastMemoryTest`](../../network/api/src/test/java/tollgate/api/http/LeastMemoryTest.java) passes
- Meanwhile: give a public node with TLS 2 GiB, or end TLS at a proxy

**Seen.** With 2 million purses, 54,000 streams, 3,000 long polls, 50,000 awaited ids, unfinished bodies and slow readers, it peaked at 1,062 and 1,055 MiB. A validator reached 1,005, and without TLS they reached 944 and 683. No container enforced the limit, so no kill was seen.

**Causes.** The API's limits ignored memory: with enough open files a follower's streams alone could take 860 MiB. And a heap of three quarters leaves 256 MiB for what took about 325.

**Fixed in part.** Streams take at most a quarter of the heap, and a small follower buffers no more than a validator.

**That failed to end it.** With 34,414 streams the same load peaked at 1,093 and 1,040 MiB, since the heap still grows to its limit.
A heap of 62% should fit, but was not measured. A start at full size has kept 643 MiB alive, so that needs a trial of its own.

**Cost.** A node of 1 GiB takes fewer streams.
