# A buyer voided a timer that collects

- Ids: `buyer-voids-a-collecting-timer`
- Status: fixed
- Found by: a model tester, before services were released
- Test: [`ServiceAbuseTest.java`](../../ledger/state/src/test/java/tollgate/state/ServiceAbuseTest.java)

A receipt lists at most 32 debits, so `collect()` aborted once a deployment had 15 collections in a cut. All timers that one call sets share its follow-up.
A buyer who also set collecting timers in 15 services of his own made the shop's release abort, and got his 500 tokens back.

**Fix.** The limit is each transaction's own. Once a follow-up has over 15, the cut fires no more timers, and each service keeps its place.

Putting off only that timer was not chosen: the buyer could do it again in every cut, and hold up all the timers behind it.
