# `tools/handover-mixed` resumed any validator that waited

- Ids: K59
- Status: fixed
- Found by: a model, reading the records of 0.6.0
- Test: [`tools/handover-mixed`](../../tools/handover-mixed)

**Seen.** After two hangs, the script was made to resume whoever waited for the absent member. It did so in its later restarts too, where that member has been removed and a wait would be a bug.

**Fix.** It resumes only after the kills, each validator once, and only in the runbook's case: in the epoch of five, waiting for the absent one alone, while no one there has become ready. Any other wait fails the script.

**Wrong guess.** We first resumed only those who had logged the epoch's end before the kill. That run stalled: validator 0 had not, but ran the last cut before it was ready again, and so could not know that it had never gone further.

It stays outside the suite, since its kills race with the handover.
