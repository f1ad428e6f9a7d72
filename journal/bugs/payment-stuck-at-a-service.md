# A payment to a service that never ends stayed there for good

- Ids: none
- Status: fixed
- Found by: a model developer
- Test: [`ServiceEndTest`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java)

**Seen.** Anyone could pay the address of an `ends never` service. If it had no `collect()`, or one only in `on start`, nothing could ever take those tokens.

**Cause.** The compiler refused only the payments that such a service makes to itself.

**Fix.** Every service that never ends has a public method that leads to a `collect()`. If its source has no `collect()` at all, the compiler adds `payPublisher()`, which anyone may call.
If it has one that no public method leads to, the source is refused. The rule is about the balance, so it covers change, refunds, another service's `deposit(x, caller())`, and what was paid before the birth.

| Option | Why not |
|---|---|
| Give such a service no address | Others see it as their `caller()`, and can pay that |
| Refuse the payment | Every transfer would look its payee up among the services, and an earlier payment would still be stuck |
| Send it home | A balance does not know who paid |
| Make the author write the method | The plainest registry would be refused |
| Let `estate` pay out while the service lives | It takes an id and a height that few have kept, and gives the service's rights too |

None of those was built.
