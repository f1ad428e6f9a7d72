# At 833 plain deployments a second, starved validators wait longer than those of 0.7.0

- Ids: none
- Status: open
- Found by: a model developer, timing release 0.8.0
- Test: none. It compares the times of two releases on real cores
- Meanwhile: keep CPU to spare

**Seen.** [Twelve validators that shared their cores](../the-wait-on-real-machines.md) had p99s of 778 and 1,235 ms, against 662 and 1,015 for 0.7.0. The plain ledger alone is [5 to 6% dearer](../cost-of-0.8.0.md).

**Cause.** It is not the protocol. At this rate blocks go with their cuts, so no crew is used. Each release's consensus was forecast on twelve validators at 833 a second, with the same costs:

| p50/p99; frames a second | 0.7.0 | The consensus of 0.8.0, as 0.9.0 began |
|---|---|---|
| A core that is 36% busy | 382/487; 856 | 385/490; 856 |
| One that is 71% busy | 451/562; 771 | 461/577; 767 |

What is left is CPU, which starved validators turn into waiting. Three changes are suspects, and none was timed apart here: the dearer ledger; [the later optimising](../cost-of-0.8.0.md) of what runs once a cut, which is most of the work at this rate; and checks at a lower priority, which validators get if they see two cores, even shared ones.

[The loop's ticks and cuts are cheaper now](../the-loop.md), but no run beside 0.7.0 shows that the loss is gone.

**To try.** Both releases in turn on a quiet machine, and then with `-XX:Tier2InvokeNotifyFreqLog=10`. Twelve validators each get as many frames as 300 do, over a quarter of them by count certificates that relays echo to one another.
