# A stranger voids an escrow by a fixed key, a choice of literals, a sum or a set of Ints

- Ids: `break-programs/missing-value-voids-escrow`, `break-programs/sum-overflow-voids-state`, `break-programs/text-or-int-set-voids-escrow`, `break-heap/sentinel-or-minus-voids-escrow`, `break-heap/timer-contract-voids-escrow`
- Status: fixed
- Found by: a model tester, who was set on the first fixes
- Test: [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt)

**How it showed.** Six escrows proved after [the check was turned round](caller-can-fault-missed.md), and a stranger's calls still kept the carrier from being paid.

**Cause.** The check had kept four trusts. A fixed key was taken to be there. A choice among fixed values counted as fixed. A sum could not overflow. A set of Ints was exempt, for the order book's sake.
Also, each side of `>` was checked alone, and a test for Nil settled every type.

**Fix.** A key must be in every map that can get there. A choice is a caller's. A sum or a product may not feed itself. A set is exempt only where a test keeps its numbers few, which is what the order book does.

A second tester found three more, now closed: a Nil that a test of any stack vouched for, a caller's number taken from a negative one, and a close in a contract that only a timer calls, which has one chance too.

**Cost.** More safe programs are refused, such as a price that is multiplied by 9 and divided by 10. The examples still prove.
