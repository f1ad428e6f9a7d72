# A stranger's empty call let a deadline beat a timely one

- Ids: `deadline-beats-a-timely-call`
- Status: fixed
- Found by: a model tester, on 0.7.0
- Test: [`LateCallsTest`](../../ledger/state/src/test/java/tollgate/state/LateCallsTest.java)

**Seen.** A call that counted down 300,000 turns before it confirmed a delivery was accepted a second before the deadline. A stranger's empty call came just after it, and the carrier lost 5,000.

**Cause.** A long run holds the deadlines of its imports only until a later call comes, since [anything that waits for it, anyone can make wait](deadline-beats-endless-call.md).

**Fix (rules 8).** The merge decides. A run that reaches the contract within one slice was always sure of its place. One whose own code could take longer is refused at no charge, if an import has deadlines or is upgradable.
The estimate is made from the program's bytes, so it covers what older releases built. It counts the proved steps of loops, or all the tokens that funding slots could burn, signature checks, and each use of the largest argument.
The refusal is `no-room`, with a text that says what to write, because clients of 0.7.0 can read no new code.

**What failed.** The first version counted only loops. Six `secp256k1Verify` checks in a row also outlast a slice.

**Through other contracts.** A model tester put a forwarder before the escrow, and lost the 5,000 again. A contract now records at its start whether its imports lead to a deadline. Every step of a call to such a contract counts, since the proof does not say which come first.
A refusal at the call alone would have been a new loss: a forwarder could take money by a cheap name, and never be called on a dear one. So such a forwarder is refused at its own start. At first that looked only at the fixed part of a price, and a model tester locked 777 tokens behind a name that is priced by its argument. Any such price is now refused too. An import that is merely upgradable does not count for this. Walking the imports at each call was rejected, because a refused call is free and would load up to a chain of programs.

**Left.** A forwarder from before rules 8 has no such record. A caller's own loop before it is refused, but its own loops are not counted, or its money could be locked. Nor does the estimate see work on large values that the call builds or is sent. [Open names and the registry](deadline-beats-a-call-on-an-open-name.md) were added later.
