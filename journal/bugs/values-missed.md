# The prover missed values that a stranger can choose, and operations that they can break

- Ids: `contracts/answer-voids-escrow`, `contracts/upgrade-state-unchecked`, `contracts/wrapped-text-voids-close`, `contracts/map-to-list-voids-close`, `contracts/interpolation-voids-close`, `contracts/event-with-a-stack-voids-close`, `contracts/large-bid-overflows-fee`, `break-prover/tuple-hides-growth`, `break-prover/literal-in-a-tuple-voids`, `break-prover/prover-takes-minutes`
- Status: fixed
- Found by: a model tester, who wrote contracts of its own
- Test: [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt), [`MeaningTest.whatAnImportAnswersOrAnotherVersionKeptMayBeAStrangers`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java), [`MeaningTest.aFeeThatARichBidderCouldOverflowIsRefused`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java), [`WorkTest.theChecksOfContractsOnOneStateTakeAtMostCubicWork`](../../calculus/prover/src/test/java/tollgate/prover/check/WorkTest.java)

**How it showed.** A long note, a Nil or a large bid voided a sale at its close, in programs that proved with no flag.

**Cause and fix.** [Where something is at stake](stakes-missed.md), the checks now also cover:

| What | Had been taken for |
|---|---|
| An import's answer, and state that another version may have written | The author's own |
| A caller's text inside a collection or a quote | Small, since only the outermost value was looked at |
| `toList` and `toSet` of a map, and a quote | No heavier than their operands |
| The values of `%%`, and a stack's hidden name in an event | Fit to be written |
| A count of tokens times a literal or an argument | Unable to overflow. `deploy` now tries the network's supply |

A second tester hid growth, a product and a literal 0 in tuples and maps. `Origins` stopped at a pattern or a `get`, and some checks read that dead end as safe. It now follows a path into a collection, back to the term that was put there.
The wider checks had also made 30 contracts on one state take minutes, since each question walked the program anew for every origin. It is one walk now.

A first try also doubted the names that an import hands back, and so refused a shop's customer. Those are priced by the import's program, and are left alone, also inside a map, [unless it passes on what others gave it](answers-that-strangers-chose.md).

**Cost.** An upgradable program must state the sorts of its kept fields, and build on their texts only under `try`. A deployment with such a product asks a validator for the supply.

**What remains.** Answers are checked only in a program that others can call, or that goes on after a timer. In any other a fault only sends the deployer's own tokens home. The libraries do not run `deploy`'s checks of arguments.
