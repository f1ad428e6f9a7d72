# A contract's state, a dry run and a purse's holdings are one validator's word

- Ids: N20
- Status: open
- Found by: a model reviewer, by reading
- Test: [`OneValidatorsWordTest.aContractsStateIsNotOneValidatorsToChoose`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java)
- Exposed: whoever acts on `state`, a dry run or holdings from a lying validator
- Meanwhile: act on receipts and their events, or ask a validator that you run

One lying validator can give a false page of state, dry run or list of holdings. Each is labelled as one validator's word, and none is signed or paid on. Pins, histories and the errors that invite a second payment no longer rest on one.

**Why it is open.** A proof of a page of state needs a new path through the store's pages. Asking several does not work as it does for pins: each answers for its own height, and a busy contract's state differs at every one.
It needs reads at a height that the client names, and validators keep only the newest state.
