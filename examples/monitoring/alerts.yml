# Prometheus rules for one network. Scrape /metrics of each validator and follower as the job "tollgate".
# Check a change with: promtool test rules alerts.test.yml
groups:
  - name: tollgate
    rules:
      # The leader asks every member each 3 s, so its count is the current one.
      - record: tollgate:validators_out
        expr: min(tollgate_validators_out and tollgate_leading == 1 and tollgate_ready == 1)

      # A node that is down has no series at all.
      - alert: TollgateStalled
        expr: min(tollgate_age_seconds) > 10 or absent(tollgate_age_seconds)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No node has a recent certified cut. Start the validators that are down, and look for WAITING in the logs.

      # Scrapes are not simultaneous, so around the end of a term none may show a leader.
      - alert: TollgateNoVoteToSpare
        expr: (last_over_time(tollgate:validators_out[5m]) > 0) >= max(tollgate_validators_out_max)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: One more validator out stalls the network. Take none down.

      # Each node has its own count. The median leaves out one that is cut off from some.
      - alert: TollgateNoSpareAtThisLoad
        expr: quantile(0.5, tollgate_validators_spare and tollgate_ready == 1) <= 0 and max(tollgate_validators_out_max) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: One more validator out stalls the network, or slows it to a slow one's speed. Give the slow ones more cores, or quicker disks.

      # A cut's work, or a quarter of the bytes at which doors turn calls away.
      - alert: TollgateLongQueue
        expr: quantile(0.5, tollgate_queued_ticks) > 8e6 or quantile(0.5, tollgate_queued_bytes) > 5e5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Final deployments have had to wait for their turn for minutes. Some service gets more calls than cuts can run, and doors answer busy to its heavy ones.

      - alert: TollgateValidatorsOut
        expr: min(tollgate_validators_out) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Some validators do not vote. The command tollgate status names them.

      # It goes on firing for a day, though the node that saw it is stopped.
      - alert: TollgateFork
        expr: last_over_time(tollgate_forked[1d]) + last_over_time(tollgate_false_short_receipt[1d]) > 0
        labels: { severity: critical }
        annotations:
          summary: This node has seen conflicting certificates. Keep its data, and stop acting on receipts.

      - alert: TollgateDrift
        expr: increase(tollgate_drifts_total[1h]) + increase(tollgate_damaged_states_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: This node's state was wrong or damaged, and it fetched another. Check its memory and disk.

      - alert: TollgateNotServing
        expr: up{job="tollgate"} == 0 or tollgate_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: This node is down or behind. The end of its log says why.

      - alert: TollgateKeyRunsTwice
        expr: max(tollgate_twins) > 0
        labels: { severity: critical }
        annotations:
          summary: A validator's key runs in two places. The logs name it. Stop one.

      - alert: TollgateDiskNearlyFull
        expr: increase(tollgate_denied_disk_total[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: This validator turns deployments away for lack of disk. Make room.

      - alert: TollgateClocksDiffer
        expr: max(tollgate_differing_clocks) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A validator's clock is seconds off. The logs name it.

      - alert: TollgateSlowReceipts
        expr: histogram_quantile(0.99, sum by (le) (rate(tollgate_receipt_seconds_bucket[5m]))) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The p99 wait for a receipt is over 1 s.

      - alert: TollgateLedgerNearlyFull
        expr: max(tollgate_storage_used_bytes / tollgate_storage_capacity_bytes) > 0.8
        labels: { severity: warning }
        annotations:
          summary: The ledger is past four fifths of its capacity. A full one refuses new state.
