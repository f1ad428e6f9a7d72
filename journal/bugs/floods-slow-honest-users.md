# A flood of valid, dear deployments slows honest users

- Ids: N37, K37
- Status: open
- Found by: a model developer, on real validators
- Test: [`CommitteeTest.freightKeepsItsWaitBesideAPaidFloodFromManyKeys`](../../network/validator/src/test/java/tollgate/validator/door/CommitteeTest.java)
- Exposed: open networks under a paid flood
- Meanwhile: limit connections for each source in front of the API, and keep CPU to spare

**How it showed.** A flood of large programs and long runs gave honest users a p99 of 3.7 s. On 300 validators spikes remained, and the last change to admission was never measured there.

**Cause.** Each new key and each new connection gets one deployment in before it can be judged, paid floods from many keys look like load, and a lying lane's valid waste is bounded only by its turn.


**Measured again** on 4 validators that shared 4 cores of a busy machine, with 10,000 valid large programs and long runs offered each second. No honest deployment went unserved. The quiet p99 was about 600 ms.
In the first flood that those processes met it was 2 to 12 s. In the second it was up to 4.3 s for five seconds, and then about 900 ms.
The doors let in 400,000 of cost a second, against 110,000 when quiet, and 220,000 of that was spare room. That took the whole core, a fifth of it for the compiler.

A first flood of the default mix lifted the p99 to about 1.1 s for two seconds, and to 656 ms in one run since training grew: see [overload and callers](../overload-and-callers.md#a-first-flood).

**Not tried.** The room is 1.2 s of work for every rank, and what is admitted is served in order, so a full room slows everyone. Giving worse ranks less room would turn their payers away sooner, which is [a promise of its own](floods-get-more-in.md).

**With the whole flood sent,** [the figures](../surges.md#a-whole-flood) are worse. [Later changes](../strangers-in-a-flood.md) shortened them. The test cannot pass while payers are ranked by their rate: the freight's busiest users send more than any of the flood's keys, and over one deployment in a hundred is theirs.

**Tried in 0.7.0, and not kept:** giving up the queue once a door has been shedding for half a second, since under a lasting flood it only makes everyone wait. In the test's model, in ms:

| The part given up | Freight's p50 | p99 | p99 in the first 4 s | Capacity used |
|---|---|---|---|---|
| As it is | 1,018 | 1,232 | 1,019 | 0.99 |
| 0.7 | 563 | 1,372 | 1,991 | 1.0 |
| All | 437 | 829 | 3,842 | 0.81, and 0.68 in an honest overload |

None reaches the test's 540. The flood asks for a quarter more than the network has, so a fair door must turn the busiest payers away, and some of those are honest. A shorter queue turns them away more often, and no queue at all wastes room.
