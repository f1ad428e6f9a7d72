# Calls that waited for funds were rationed as if they lacked an import

- Ids: `rationed-waiters-for-funds`
- Status: fixed
- Found by: a model reader, before rules 6 were released
- Test: [`LongWaitsTest.java`](../../ledger/state/src/test/java/tollgate/state/LongWaitsTest.java)

A cut looked up the imports of only 128 deployments that had waited for over 16 cuts, whatever they waited for.

- Beside 600 calls of a missing service, which cost nothing, a purse whose calls ran one in a cut began to miss its turns after 16 cuts.
- One that is passed over counts as waiting for the ledger. That freed its room among those that wait for funds, so 40 purses had 5,685 waiting where the limit on bytes allows 2,325.

**Fix.** Only one that was first delayed for a missing import is rationed. Its record says so, so a validator that restarts agrees.

**What stays.** The older ration, of the bytes of imported programs, also passes over those that wait for funds, once the queue imports more than 384 KiB.
They then miss turns, but [free no room](passed-over-waiters-free-their-room.md).
