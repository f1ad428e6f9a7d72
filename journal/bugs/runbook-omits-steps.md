# The runbook called an archive's backup useless, and left out the certificate of an https address

- Ids: `ops4/archive-backup-is-of-use`, `ops4/https-card-serves-plain`
- Status: fixed
- Found by: a model tester, who followed the runbook to the letter
- Test: none: the faults were in the text. The tester's controls are the steps that it now gives

**How it showed.** The only archive lost its disk, and by the runbook came back with 0 of 100 old receipts. From a backup it had all 100. And a network that was founded by the steps for many operators served plain HTTP at its `https` addresses.

**Cause.** "Lost disk" was written for votes, for which a backup is useless. The founding steps never named `apiTls`.

**Fix.** [The runbook](../../docs/runbook.md) has a paragraph for an archive's disk, and the founding steps name the setting. Refusing to start without `apiTls` was considered, but a proxy may end the TLS.
