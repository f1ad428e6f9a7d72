# A full ledger voids a timer's payment to a plain name, though it only frees room (unconfirmed)

- Ids: none
- Status: open
- Found by: a model tester
- Test: none yet

**Seen.** A stranger filled the ledger before a timer ran `till!(pay) else refund(pay)`. The `else` ran, and the seller got 0 of 5,000. It was seen once, and is unconfirmed.

**Cause.** By reading, `Post` asks `Need.fits`, which wants the letter's whole room free, though the timer holds that room already.
