# A worker that only the owner may start takes every stranger for the owner

- Ids: `break-programs/owner-started-worker-trusts-all`
- Status: fixed
- Found by: a model tester, who was set on the first fixes
- Test: [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt)

**How it showed.** A loop took jobs from a queue, and tested `caller() == deployer()` for each. Every stranger passed, and one took the pot.

**Cause.** `caller()` in a `for` is that of the contract around it. The prover objected only where the root had started that contract.

**Fix.** Inside a `for` that takes others' messages with no key and does not put them back, it refuses any test of the caller for a fixed party, and in a loop any use of the caller at all.

**Cost.** A contract that means its own caller there must test it before the `for`, or pass it as a field.
