# A stranger kept the heir waiting

- Ids: `stranger-keeps-the-heir-waiting`
- Status: fixed
- Found by: a model tester, before services were released
- Test: [`ServiceAbuseTest.java`](../../ledger/state/src/test/java/tollgate/state/ServiceAbuseTest.java)

An ended service put off leaving whenever the cut had already paid its address, so as to take that too. A timer that paid it one token in every cut
kept the heir from 900 tokens for all of 200 cuts. While the service was there, its label and its estate were out of reach as well.

**Fix.** It waits once, which is enough for its own stacks. Whatever comes later is the estate's.
