# `committee submit` gave up before its timeout, though the change had passed

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [the witness's round `handover-blackout`](../../tools/witness/witness/nemesis.py)

**How it showed.** With all validators restarted or paused just after the change was final, it ended with "no validator answers", long before `--timeout`.

**Cause.** One unanswered poll for the handover ended the command.

**Fix.** It polls until its timeout, and then says that the outcome is unknown.
