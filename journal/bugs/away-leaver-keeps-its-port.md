# A leaver that missed its handover kept its peer port from its successor

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`RunbooksTest.aLeaverThatMissedItsHandoverLetsGoOfItsPeerPort`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java)

**Seen.** A key was rotated on one machine, with the same peer address, while the leaver was paused. The successor never got the port, and its restart failed.

**Cause.** [A successor waits for the port](successor-halts-on-leavers-port.md), which a leaver closed only as it moved on. One that has missed the last cut stays in its epoch.

**Fix.** It closes its links and port all the same. It serves history by its API.

**Cost.** None. [Its restart](restarted-leaver-takes-its-port-back.md) needed a second fix.
