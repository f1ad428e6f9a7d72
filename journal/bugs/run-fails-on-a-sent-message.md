# `run` failed on any call that sent on a plain name

- Ids: none
- Status: fixed
- Found by: a model tester, before services were released
- Test: [`SentMessagesTest`](../../tools/cli/src/test/java/tollgate/cli/language/SentMessagesTest.java)

**Seen.** `run` printed only "a receipt of the run is missing". The same files did right on a devnet.

**Cause.** The ledger in memory took every receipt but a follow-up for that of the file being run. A service's message has a receipt with an id of its own.

**Fix.** A run has the receipts with its id. The others are listed with the follow-ups.
