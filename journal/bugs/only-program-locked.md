# A stranger could lock an `--only-program` purse for 2 tokens

- Ids: `commands/only-program-locked`
- Status: fixed
- Found by: a model tester
- Test: [`SignedAsShownTest.aPurseIsNotBoundToAProgramThatAStrangerCanStop`](../../tools/cli/src/test/java/tollgate/cli/user/SignedAsShownTest.java)

The purse's program sent on an open name. Once a stranger listened there, its source proved to other bytes, and its own bytes were refused as `type-conflict`.

**Cause.** An open name's toll is part of a program's hash, and whoever listens first sets it.

**Fix.** `purse new --only-program` refuses a program that uses an open name. Purses that were made so before stay exposed, and should be emptied while they can be.
Letting the merge accept their deployments was weighed. It would not do: a stranger can also give the name a sort that makes the send fault, and the payment with it.

The find's script now ends with "could not run": its control makes just such a purse, before anyone listens, and that is refused too.
