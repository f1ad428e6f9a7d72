# With only followers, Java and `tollgate call` cannot call a service once its first receipt is pruned

- Ids: `clients/java-only-followers-cannot-find-old-service`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`OneValidatorsWordTest`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java)

**Steps.** Deploy the manual's shop. Let a follower prune that receipt, as it does in ordinary use. libfaketime stands in for two hours. Then look up the method `buy` through that follower alone.

**Expected.** The method, since the service is live.

**Seen.** `ServiceMethod.find` and `tollgate call` fail: "this validator has no receipt with that id… An older one needs an archive". The same Java client reads the service's cells, and TypeScript finds the method. So a backend that worked at first fails at a later start. A follower that joins after the pruning fails from its beginning.

**Cause** in 0.6.0 (read, and it fits). `clients/java/src/main/java/tollgate/client/Client.java:271` asks for the publisher's receipt whenever fewer witnesses are at hand than a third of the committee. `Dispatch.java:153` makes that 1 for `onlyFollowers`. journal/bugs/one-validator-old-name.md mended the same for the command's `--validator` alone.

**Fix.** With only followers, their word stands for a pin, as documented and as in TypeScript.

**Cost.** None.
