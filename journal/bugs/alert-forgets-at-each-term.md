# The alert that no vote is to spare began again when the leader changed

- Ids: `promises/alert-gap`
- Status: fixed
- Found by: a model tester, with Prometheus on real validators
- Test: [`alerts.test.yml`](../../examples/monitoring/alerts.test.yml)

**How it showed.** The rule `tollgate:validators_out` had no value in 2 of 230 readings of a network that was serving, with scrapes 5 s apart. Each such gap starts the two minutes of `TollgateNoVoteToSpare` again, or ends it while it fires.

**Cause.** The rule takes the count of whoever leads. Prometheus scrapes each validator at a moment of its own, so it can see the old leader after its term and the new one before. A term lasts under a minute, and gaps grow with the time between scrapes.

**Fix.** The alert reads the last count of the past five minutes.
