# A follower of 1 GiB with TLS passes that when its API is full

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`MemorySharesTest`](../../tools/launch/src/test/java/tollgate/launch/MemorySharesTest.java), [`LeastMemoryTest`](../../network/api/src/test/java/tollgate/api/http/LeastMemoryTest.java)

**Seen.** With 2 million purses, 54,000 streams, 3,000 long polls, 50,000 awaited ids, unfinished bodies and slow readers, it peaked at 1,062 and 1,055 MiB. A validator reached 1,005, and without TLS they reached 944 and 683. No container enforced the limit, so no kill was seen.

**Causes.** The API's limits ignored memory: with enough open files a follower's streams alone could take 860 MiB. And a heap of three quarters leaves 256 MiB for what took about 325.

**A first fix.** Streams take at most a quarter of the heap, and a small follower buffers no more than a validator.

**That failed to end it.** With 34,414 streams the same load peaked at 1,093 and 1,040 MiB, since the heap still grows to its limit.

**Fix.** With `apiTls`, the launchers give the heap five eighths of the memory. In 640 MiB the same load, with 28,679 streams, peaked at 960 and 953 MiB, and the follower kept up.

**Rejected.** A smaller heap for every node of 1 GiB. Those without TLS already fit, and would lose cache for nothing.

**Cost.** A node with TLS has a sixth less heap. At 1 GiB it takes fewer streams, and its state's cache and its room for open ids fall from 208 MiB to 173.

**Not measured.** The kernel's memory for sockets, which a container also counts.
