# A payment stood while its order bounced, on a name that an earlier caller had left

- Ids: `name-from-a-map-pays-without-its-order`, `name-in-a-closure-pays-without-its-order`
- Status: fixed
- Found by: a model tester
- Test: [`KeptNamesTest`](../../calculus/prover/src/test/java/tollgate/prover/KeptNamesTest.java)

**Seen.** A shop merged a caller's map into its settings, and sent each order on `@(all.get("till"))`. Someone set the till to a name with a toll of 61. The next customer paid 900, and the order bounced. An untyped field did the same, as did a map that stayed in the scope of the contract that sells, and 0.8.0 passes both too.

**Cause.** [The check of offers](../strangers-prices.md) excused whatever came from a caller, as if it were that very call's return channel.

**Fix.** A source is refused as `toll-unknown` if such a name, or such code, may have passed from one call to another: through the state, a message, or the scope of a receive. A field whose sort states a toll is still excused.

The users of a running contract cannot add a `try`, so built code is refused only if all of these hold. `PlantedNames` follows each key through `union` and `set` for that.

- A caller whom nothing has checked can put the name there. A test for either of two owners is a check, and a ban on one party is not.
- It lies in a field or a variable, or under a fixed key, and so serves other callers.
- The call that uses it pays with its own caller's money.

**Limits.** A running contract passes if only its owner can set the name, or if the key is computed. Prove its source to hold it to the wider rule.

**Two bugs of that fix,** which a model tester found. Any fact about `caller()` counted as an owner's check, so a shop behind `caller() != banned` passed, and its buyer paid for an order that bounced (`blacklist-passes-for-an-owners-check`). An `or` gives no fact, so a sound shop with two owners was refused (`two-owners-shop-is-refused`). An inequality no longer counts, and a condition that names the caller and gives no fact does. `KeptNamesTest` has both.
