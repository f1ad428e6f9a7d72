# A payment stood while its order bounced, on a name that an earlier caller had left

- Ids: `name-from-a-map-pays-without-its-order`
- Status: open
- Found by: a model tester
- Test: [`KeptNamesTest`](../../calculus/prover/src/test/java/tollgate/prover/KeptNamesTest.java). Its `oneWhoseTillAnyCallerCanReplaceIsRefused` is expected to fail
- Meanwhile: prove the contract's source again, and put the order and the payment under one `try`

**Seen.** A shop merged a caller's map into its settings, and sent each order on `@(all.get("till"))`. Someone set the till to a name with a toll of 61. The next customer paid 900, and the order bounced. An untyped field did the same, and 0.8.0 passes both too.

**Cause.** [The check of offers](../strangers-prices.md) excused whatever came from a caller, as if it were that very call's return channel.

**Fixed.** A source is refused as `toll-unknown` if such a name, or such code, may have passed through the state or from one call to another. A field whose sort states a toll is still excused.

**Still open.** Built and running code is not held to the rule. The flow does not tell a map's entries apart, so the rule also refuses a sound shop that keeps `m.union({"till": *own})`. An author can add a `try`, but the users of a running contract could no longer call it.

**To try.** Follow each key through `union`, and then refuse built code where a caller can surely set the name.
