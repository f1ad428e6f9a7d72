# At 8,000 services a second on one core, two of six runs fell behind, and none of 0.6.0's

- Ids: none
- Status: open, and unexplained
- Found by: a model developer, [timing the release](../cost-of-0.7.0.md#near-the-limit)
- Test: none in the suite, since it depends on the machine. Repeat `tools/stages --rate 8000 --seconds 60 --contracts services`
- Meanwhile: keep more than a fifth of the core to spare

**Seen.** The p99s were 5.3 s and 22 s, the second with 2,845 unserved. The other four runs had 567 to 807 ms, and 0.6.0's six had 604 to 754. Every audit was clean.

**Cause.** Unknown. In those two runs alone the virtual machine waited 20 s or more for its host's cores, against at most 4 s. That may be the cause, or an effect of the overload.
The runs that passed took the same CPU as 0.6.0's, about 82% of the core, and [0.6.0 has failed so before](fresh-machine-slow-runs.md). But a fix may have made a short stall harder to recover from: doors now close after a pause of 0.8 s, and trust no claim to be retrying.

**Tried.** Those runs kept no logs. In later ones that fell behind, [the optimising compiler took a sixth of the full core](../cost-of-0.8.0.md#the-second-state-is-the-compilers). It now takes half of that.
