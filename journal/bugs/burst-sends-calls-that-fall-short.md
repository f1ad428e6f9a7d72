# A burst got past the libraries' dry run for tolls

- Ids: `burst-sends-calls-that-fall-short`
- Status: fixed
- Found by: a model tester
- Test: [`OffersTest.aProgramThatPaysMakesNoOfferOutsideTry`](../../calculus/prover/src/test/java/tollgate/prover/OffersTest.java)

**Seen.** Of 1,000 calls at once that fell short of a toll, TypeScript sent 836 and Java 619. They faulted, and still made their payments.

**Cause.** After the shared dry run fell short, each call made its own. Those that had no answer in 5 s counted as no objection.

**Undone, and not fixed.** Holding those back would have mended this. But the dry run also [let a stranger stop a worker](one-dear-message-blocks-a-worker.md), so it was removed before any release. The libraries now send every such call, as in 0.6.0. What remains is part of [an older bug](open-names-toll-can-be-raised.md).

**The part that is safe.** `build old.json --import …` now refuses to clear a file for TypeScript if the import's own code shows that an offer is too low. No stranger's message can change that verdict.
A shortfall that only a dry run shows is still sent, and Java sends both kinds.

**Fixed in 0.8.0,** with no dry run. [A program that pays may make no offer to a stranger outside `try`](../strangers-prices.md), as a source or built. Two tests that expected `submit` to hold back files signed with `--allow-faults` went with the idea of a dry run.
A name that an import makes is priced when the program is built. Java prices it again once `Draft.against` has the import's code, and without that code refuses a program that could fault on the answer. TypeScript cannot read code, so it refuses every file that this release's `build` has not checked. It trusts that the import it pins is the one that the file was built against.
