# Posting an upgrade that adds an import made the queued calls behind it late

- Ids: `posted-upgrade-makes-timely-bids-late`
- Status: fixed
- Found by: a model tester, on rules 9 before their release
- Test: [`WaitingTest.norDoesAnUpgradeThatAddsAnImportTakeItsTimeAway`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java)

**Seen.** Twenty bids were final 3 s before a sale closed, and queued. Ahead of them, the admin of a service that the sale reads posted an upgrade with one more import, for 30 days later. All the bids aborted as too late. A model developer found the same by reading.

**Cause.** A queued call kept its place only if it stood in all the lines that it would be given now, and those include the imports of a posted upgrade.

**Fix.** That upgrade is due after the call's time. So a call now loses its place only if it was final before a service that it imports itself. The tester's script has not been run again.
