# Prefetching a page could throw on the thread that runs cuts

- Ids: none
- Status: fixed
- Found by: a model tester, by reading the store's changes, before release
- Test: [`PageTest`](../../ledger/state/src/test/java/tollgate/state/store/PageTest.java)

**Seen.** On the classes, and never on a validator. One thread added records to a page as a seal does, and another called `Page.touchHeads`. Interpreted, 423 of 25 million calls threw `ArrayIndexOutOfBoundsException`. Compiled, none of 200 million did.

**Cause.** It takes no lock, and `directory[directory.length - 1]` reads the field twice. A seal can put a longer array there in between. Both compilers merge the two reads, so the race was open only after a start or a deoptimization.

**Fix.** It reads the field once, as `touchToRead` did already.

**The test** races both methods against a writer, in a JVM that may not compile them. It takes under a second, and failed in three runs of three with the old line. It cannot fail on sound code, but may miss the fault on one core.
