# Upgrading from 0.8.0 under bursts and payouts

One run, on four validators and a generator that shared ten busy cores, with a build from before the last fixes to rules 9.
`tollgate load --contracts services` sent 300 a second, with six bursts of 5,000 a second for 3 s, and `--beside payouts:25,payroll:2`. The validators of 0.8.0 were stopped and started from the new build one at a time, and the network switched to rules 9 under the load.

All 140,190 deployments were answered, with a p99 of 2.1 s and a longest silence of 0.8 s, and the audit was clean. 48,081 were refused. Of 150 sampled, 141 were late bids on ended auctions, which [the generator sends after a burst](../tools/load/README.md).

**It did not fill the queue.** Of 600 sampled, half of them among the slowest, only 4 had been queued. A run with heavy calls, and a kill at the switch, is still to be made.
