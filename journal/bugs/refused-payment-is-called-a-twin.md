# A payment that never ran is refused with "do not pay again"

- Ids: `refused-payment-is-called-a-twin`
- Status: fixed
- Found by: a model tester, on rules 9 before their release
- Test: [`BareIdsTest.aTwinOfWhatWasRefusedBeforeThenIsNotCalledPaid`](../../ledger/state/src/test/java/tollgate/state/BareIdsTest.java)

**Seen.** A plain key's payment was refused as `short-of-funds`. After a first change of keys it was built again, and refused as `twin`. The shop had nothing.

**Cause.** Signers whose keys never changed [leave no marks](twins-both-run.md), so the ledger knows only that the first has a receipt. That shared a reason with a twin that ran.

**Fix.** It has a reason of its own, `see-twin`, and its text says to read the named receipt. The payment still needs a new nonce.

**Rejected.** Marks for every refusal of every plain key would let it run, but would keep three ids for each free refusal.

**Left.** [A queued twin may yet be refused.](twin-of-a-queued-call-is-called-paid.md)
