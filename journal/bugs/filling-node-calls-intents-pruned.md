# A validator that was still filling called an intent `pruned`

- Ids: none
- Status: fixed
- Found by: a model tester, on 0.9.0 before its release
- Test: [`InquiriesTest`](../../network/validator/src/test/java/tollgate/validator/InquiriesTest.java)

**Seen.** A validator on a new disk was asked for the intent of an auction that had just ended. It said `pruned`, and gave the intent once it was ready, in 21 of 21 cases.

**Cause.** It withheld its answer only for an id with no receipt at all. Here it had the follow-up, and was still fetching the first receipt.

**Fix.** While it is filling, a receipt that cannot be the first also makes the answer `not-ready`.
