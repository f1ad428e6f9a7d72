# A saved payment was called expired, though its twin had paid

- Ids: `saved-twin-expires-though-paid`, `withheld-refusal-hides-a-paid-twin`, `old-file-never-gets-a-verdict`
- Status: fixed
- Found by: a model tester, on the unreleased 0.9.0
- Test: [`signing.test.ts`](../../clients/typescript/test/signing.test.ts), for the library and for the command, which uses Java's

**Seen.** A worker built an invoice's payment for two owners of three, saved it and crashed. Another built it for two others, and that ran. After the window the first was told `expired`, "safe to make another", and the shop got 2,000 for 1,000.

**Cause.** Only a deployment that this process had built with a nonce was [searched for twins](rebuilt-payment-pays-twice.md), and only before it was sent. One from a file relied on [the ledger](twins-both-run.md), which forgets twins as their window closes.

**Fix.** Neither library says that a deployment has done nothing, as `expired` or by a refusal, until a search that begins after that answer has found no twin. If it finds one, that receipt is the fate, and if it fails the fate is unknown. Only one that was built here with a random nonce is exempt. A refusal that names a twin stands.

**Two bugs of that fix,** which a model tester showed. A call that the review withheld gave its old refusal with no search, and was paid twice: the search now goes round the review too ([`reviews.test.ts`](../../clients/typescript/test/reviews.test.ts), [`AccountsTest`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java)). And once anything was pruned, a file over an hour old never got a verdict: the search now reads the time of the oldest height that is kept ([`twins.test.ts`](../../clients/typescript/test/twins.test.ts), [`TwinsTest`](../../clients/java/src/test/java/tollgate/client/TwinsTest.java)).

**Cost.** Such an ending takes a read of its signers' owners, and for an account a read of its payer's history back to the window's start. A payment that runs costs nothing more.
