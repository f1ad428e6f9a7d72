# A sponsor put up more than `sign` showed

- Ids: `sponsor-pays-more-than-shown`
- Status: fixed
- Found by: a model tester
- Test: [`CeilingTest`](../../ledger/state/src/test/java/tollgate/state/CeilingTest.java), [`SponsoringTest`](../../tools/cli/src/test/java/tollgate/cli/user/SponsoringTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts)

`sign` showed 1,328 in all, and the sponsor's balance fell by 25,454. The deposit that it showed was a field of the file, which nothing signed. The libraries' sponsors had no limit at all.

**Fix.** The intent holds [a signed ceiling](../ceilings-and-bound-purses.md), and the merge refuses anything above it. The file's field is gone. For a file with no ceiling, `sign` works the deposit out from the signer's own network file, or refuses. In both libraries a sponsor signs only under a ceiling, of 10,000 tokens unless it names another.
