# One liar's answers to polls stopped a Java client's payments

- Ids: `exchange4/wide-answers-stop-java`
- Status: fixed
- Found by: a model tester, on a devnet with a proxy in front of one validator
- Test: [`ReadTest.whatOneValidatorsAnswerTakesHoldsUpNoOther`](../../clients/java/src/test/java/tollgate/client/ReadTest.java), and the two after it

**How it showed.** The liar answered 300 polls with an unsigned receipt of 10 MB each. Payments through an honest validator went from 40 ms to 6 s, and then ended `Unknown`.

**Cause.** One thread decoded every answer whole and verified every payment's receipt, from a queue with no bound.

**Fix.** Each validator's answers to reads have a thread of their own (`Desk`), with at most 48 MiB waiting. An answer with more items than a true one can have is refused before they are built.
Dropping a known liar's answers was the first idea, but a liar can also send long chains of true checkpoints, and is then never caught.

**Cost.** A thread for each validator that has been read in the last 5 s. One false answer can still take some 200 MB of heap while it is decoded.
