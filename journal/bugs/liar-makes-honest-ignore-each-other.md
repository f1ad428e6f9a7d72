# One liar makes all honest validators ignore one another, and receipts stop for 11 s

- Ids: `consensus/liar-makes-honest-ignore-each-other`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`HostileTest.falseSumsThatARelayPassesOnCostItNoPeer`](../../network/consensus/src/test/java/tollgate/consensus/HostileTest.java)

**Steps.** Thirteen validators in one region. The next term's leader sends each peer a cut for a coming view, which lists only that peer as present, and so makes it a relay. Then it sends one `Appeal` with twelve false sums for that view. It goes on voting.

**Expected.** Only the liar is ignored.

**Seen.** Each honest validator ignores five to eleven honest peers, for "sums of votes that do not verify". No receipt comes for 11 s.

**Cause** in 0.6.0, inferred from the logs and code, in network/consensus/src/main/java/tollgate/consensus. A relay passes a sum on unverified, and checks it only in a later turn of the loop (`Relay.java:139-141`). One frame can complete up to 64 ballots of a kind in one turn, so all leave before the relay turns careful. Receivers allow eight (`Peers.java:201`, `Agreement.java:207`).

By reading, one liar suffices where its region holds a quorum, and can repeat this ten minutes later.

**Fix.** A relay has at most four unchecked sums out, full or short, which is half of what receivers forgive. Reading showed two more of the kind:

- The later check looked at the tally, from which the liar could have taken its sum back. It now looks at the sum that was sent.
- `SafetyWatch` forgave no false sum. It now forgives as many as the others.

**Cost.** A relay also checks a sum whose ballot has closed meanwhile. [Liars in several regions](made-up-ballots-cost-a-relay-its-peers.md) have another way.
