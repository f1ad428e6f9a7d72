# A liar's error about its checkpoint passes for the answer of a view

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes behind proxies
- Test: [`InquiryTest`](../../clients/java/src/test/java/tollgate/client/InquiryTest.java), [`inquiry.test.ts`](../../clients/typescript/test/inquiry.test.ts)

**Seen.** With three liars of ten, a view seemed to abort with the liars' text. With one liar of four and the rest down, a name seemed `unknown`.

**Cause.** A read with no proof first fetches a fresh checkpoint, and handed that fetch's error on as its own.

**Fix.** In both clients, a validator that gives no latest checkpoint is at fault, whatever it says.

**Cost.** None.

A case of `network.test.ts` rested on the bug: its stand-ins said `pruned` of the latest checkpoint too. They now say so only of history.
