# In a private join, `caller()` is whoever called first

- Ids: `programs/join-names-an-earlier-caller`
- Status: fixed
- Found by: a model tester
- Test: [`RewritesTest.whoeverCalledIsTheCallerAtTheEndOfAnyChain`](../../calculus/machine/src/test/java/tollgate/machine/RewritesTest.java), [the story `stated-callers.txt`](../../calculus/machine/src/test/resources/scenarios/stated-callers.txt)

**How it showed.** Two users claimed a rebate in turn, and the first was paid both.

**Cause.** The machine guessed which message of a join was state. State that went back after any wait looked like a call, and carried its last writer.

**Fix.** The prover gives each private message whose receiver needs the caller one more field, and refuses a join of two calls. [The design](../saying-it-in-the-bytes.md) has the rule.
The same mistake made `for (<- ended; @x <- state)` name the deployer, whoever had sent `ended`.

**Cost.** Such sources get other bytes, and a call costs a token or two more. Running programs keep the guess: see [old bytes](old-bytes-keep-their-flaws.md).
