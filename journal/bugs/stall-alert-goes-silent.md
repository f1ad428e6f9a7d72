# After a restart of many, the alert that the network has stalled does not fire

- Ids: `operator/stall-alert-goes-silent`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`FreshnessTest.oneThatHasSeenNoCertifiedCutDoesNotPassForFresh`](../../network/validator/src/test/java/tollgate/validator/FreshnessTest.java)

**Steps.** Kill all four validators, and delete one's data. Start all four, as the runbook says. Three log `WAITING`, and nothing goes on until operators `resume`. Scrape `/metrics`, and run the shipped rules on those samples with promtool.

**Expected.** The critical alert fires after 40 s.

**Seen.** It does not fire. The wiped validator reports `tollgate_age_seconds 0`, the freshest value there is, and in most runs so did the three others. One is enough, since the rule takes the minimum. No rule uses `tollgate_awaited_peers`, so only warnings are left, after five minutes or more.

Nodes that stopped at a fork as they started reported 0 too.

**Cause** in 0.6.0 (read, and it fits the samples). network/validator/src/main/java/tollgate/validator/Freshness.java:84 gives an age of 0 while the process has had no certified cut. network/api/src/main/java/tollgate/api/MetricsRoute.java:65 publishes that, and examples/monitoring/alerts.yml:11 takes `min`.

**Fix.** With no certified cut, the age counts from the genesis, whose time is 0.

**Cost.** A graph of the age has a spike at each start.
