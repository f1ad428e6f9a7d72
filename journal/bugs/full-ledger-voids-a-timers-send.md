# A full ledger voided a timer's payment to a plain name

- Ids: `full-ledger-voids-a-timers-payment`
- Status: fixed
- Found by: a model tester
- Test: [`CutSharesTest.aFullLedgerVoidsNoTimersSend`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java)

**Seen.** A stranger filled the ledger, and a timer's `till!(pay) else refund(pay)` took its `else`.

**Cause.** The message needed free room, though its timer had held that room since it was set.

**Fix.** Under rules 7 only a signed call's message is tested against the capacity.

**Cost.** A timer that a stack pays for can now send past the capacity, as it [could already add rows](calls-pass-capacity.md).
