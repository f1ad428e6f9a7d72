# A left archive that restarted on an empty folder made its successor say ready

- Ids: `ops4/unmounted-leaver-denies`
- Status: fixed
- Found by: a model tester
- Test: [`ChangingCommitteeTest.norDoesOneThatStartsOnAnEmptyFolder`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java)

**How it showed.** The only archive had left, and rebooted in mid-fetch before its disk was mounted. Its successor gave up nine seconds later, and was `ready` with 0 of 100 old receipts.

**Cause.** A leaver answers for heights in any phase, since it will never catch up. With no history at all, it denied everything.

**Fix.** One with no history answers 503, and is waited for like one that is down.

**Cost.** A leaver whose disk is really lost is waited for too: ten minutes, or until its note is deleted if it had begun to serve.
