# Followers stayed stale after every validator had moved

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`MovedValidatorsTest.aRunningFollowerFindsAValidatorWhereAnEditHasMovedIt`](../../network/node/src/test/java/tollgate/node/MovedValidatorsTest.java)

**Seen.** Four validators moved one by one, and everyone's network file was edited. A follower and an archive stayed `stale` until they were restarted.

**Cause.** A follower took its sources' addresses once in each epoch. So does a validator for its peers, but one that has moved dials it.

**Fix.** When a validator fails to answer, `SourceLinks` reads the network file again. That also serves a voting archive that fills its gaps, and a joiner's challenge.
A source that the config names is the operator's choice, and stays as it is.

**Cost.** While a validator is down, each of these reads the file up to once in 2 s, off the loop.
