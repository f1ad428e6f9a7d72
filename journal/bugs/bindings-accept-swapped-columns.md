# Typed bindings accept a service whose columns have changed places

- Ids: `commands/K17-bindings-accept-swapped-columns`, K17
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`bindings.test.ts`](../../clients/typescript/test/bindings.test.ts)

**Steps.** Bindings are written from a source with `(price: Nat, count: Nat)`. The live service has `(count: Nat, price: Nat)`. A program places `{ price: 900n, count: 2n }`.

**Expected.** `client.service` throws, or the price is 900.

**Seen.** The service records 900 pieces at a price of 2.

**Cause** in 0.6.0 (read). The ledger keeps no names of columns (calculus/kernel/src/main/java/tollgate/kernel/service/Type.java:117), so clients/typescript/src/shapes.ts:139 leaves them out of the comparison.

**Fix.** If a member has a tuple with two columns of one type, and the live code is not that of the bindings, the client reads that member's names from the live source, and demands the same order.
Refusing all other code would have broken every client at each upgrade. Having validators give the names would have them compile strangers' text.

**Cost.** Such bindings no longer fit other code that was deployed with no source. The source is its author's word, which `tollgate name` checks.

**The first fix fell short.** It looked for equal types only within one tuple, and a model tester swapped columns between two. All of a member's columns now count.
