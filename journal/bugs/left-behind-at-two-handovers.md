# A member that trails through two quick handovers fetches a snapshot

- Ids: none
- Status: open
- Found by: `RandomHandoversTest`, with a change to a liar's draws that was not kept
- Test: none

**Seen.** A sound member lacked its epoch's last cuts, and heard of the handover only when a second had passed too. It dropped its ledger. That costs only time.

**Cause.** It [fetches its own epoch's last cuts](left-behind-at-a-handover.md), but moves straight to the newest epoch, whose first state it does not have.
