# One large mint is booked as a release

- Ids: `ledger/large-mint-leaves-no-mint-item`
- Status: fixed
- Found by: a model tester
- Test: [`ItemsTest.aMintOfMostOfASupplyIsAMint`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java)

**Seen.** A mint of 3 × 10^18 showed in its issuer's statement as a `release`.

**Cause.** A receipt added up all its legs, of all kinds and assets, and dropped every mint, burn and rehoming if that overflowed. A returned stack alone makes four legs.

**Fix.** Under rules 7 none is dropped. Two legs whose sum would overflow stay apart.

**Cost.** None.
