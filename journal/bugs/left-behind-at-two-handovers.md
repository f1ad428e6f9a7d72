# A member that trails through two quick handovers fetches a snapshot

- Ids: none
- Status: fixed
- Found by: `RandomHandoversTest`, with a change to a liar's draws that was not kept
- Test: [`LeftBehindTest.itKeepsItsLedgerThroughTwoHandovers`](../../tools/sim/src/test/java/tollgate/sim/stories/LeftBehindTest.java)

**Seen.** A sound member lacked its epoch's last cuts, and heard of the handover only when a second had passed too. It dropped its ledger. That costs only time.

**Cause.** It [fetches its own epoch's last cuts](left-behind-at-a-handover.md), but moves straight to the newest epoch, whose first state it does not have.

**Fix.** A member that holds its epoch's last state moves to the very next epoch, as a follower does, and gets that one's cuts in the same way. Without that, the test counts a snapshot. The liar's draws that found it are now kept.
