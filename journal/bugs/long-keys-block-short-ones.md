# A stranger's long keys block everyone's short ones

- Ids: `contracts/long-keys-block-confirmations`
- Status: fixed
- Found by: a model tester
- Test: [`RightPartyTest.norDoReceivesThatAskForWhatHasNoKey`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java)

**How it showed.** A stranger opened 6,000 escrows under an id of 300 bytes. Every later confirmation then bounced as `crowded`, and the carriers were not paid.

**Cause.** A receive that asks for a value with no key was filed with those that match anything, so every message had to pass over it.

**Fix (rules 5).** Such receives have a range of their own, which only messages with no key look at.

**Cost.** One more visit to the index for those messages. What rules 4 filed stays where it is.

**Rejected.** A key for every value: each call would hash its contract's whole state several times, and turn long.
