# A follower never drops a slow or idle HTTP/2 connection

- Ids: `api/http2-slow-sender-never-dropped`
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`MultiplexerTest.aSocketWithNoStreamIsDropped`](../../network/api/src/test/java/tollgate/api/http/MultiplexerTest.java)

**Seen.** A connection that sent its head at a byte a second was open after 100 s, where the limit is 20 s. 530 silent ones booked 91 MB of the 96 MiB for buffers.

**Cause.** By reading, `Connection` puts the socket in `FOLLOWING` even with no stream, and `Crowd` gives that phase no time limit.

**Fix.** A socket that has had no stream for 20 s is dropped. A stream exists only once its head is whole, so one rule covers the slow and the idle.

**Cost.** An idle proxy connects again after 20 s.
