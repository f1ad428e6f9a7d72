# When the last validator stops, the critical alert clears

- Ids: `no-critical-alert-when-all-are-down`
- Status: fixed in 0.9.0
- Found by: a model tester, on 0.8.0
- Test: [`alerts.test.yml`](../../examples/monitoring/alerts.test.yml)

**Seen.** `TollgateStalled` fired with two of four down, and cleared with all four down.

**Cause.** A target that does not answer has no series, and the least of none is nothing.

**Fix.** The alert also fires when the series is absent. `TollgateFork` had the same fault, since it cleared when the node that saw the fork was stopped. It now remembers a stopped node's last word for a day.
