# A stranger at the peer port, or one member, can take a validator's whole loop

- Ids: N46, N47
- Status: fixed
- Found by: a model reviewer
- Test: [`MeshTest.aMemberGetsNoMoreThanItsShareOfTheLoop`](../../network/node/src/test/java/tollgate/node/link/MeshTest.java), [`ThrottleTest`](../../network/node/src/test/java/tollgate/node/link/ThrottleTest.java)

**Cause.** Links and the listener were read as fast as bytes came.

**Fix.** The processor time of each read is charged to its member, who has 50% of a core, or to all strangers together, who have 10%. An overdrawn channel is not read. It is the thread's own time, so a busy machine slows no link. Two seconds are saved up, and for strangers 5 ms more for each member, so that a committee can start at once.

**Cost.** Two readings of the thread's clock for each read. A flood of handshakes delays those of peers who dial in.

**Rejected.** A share that shrinks with the committee. A leader or a relay rightly takes much more than an even part. [What all members take together](members-fill-the-loop.md) was bounded later.

**On processes.** Four real validators had ten payments a second, at a load average of about 90. Each flood had one process for each port.

| Flood | Median wait | Longest | One is killed and started: ready after |
|---|---|---|---|
| None | 0.12 s | 0.56 s | |
| At all four, up to 1,000 connections a second, each with a TLS hello | 0.24 s | 0.73 s | 7 s |
| At one, up to 160 idle connections a second, 900 held | 0.12 s | 0.49 s | 7 s |
| The same at all four | 0.11 s | 0.29 s | 5 s |

Every payment was served. One run of each was made. A stranger fast enough to take every place for a handshake at both ends of a link could still keep that link from coming back; limiting connections is a firewall's job.
