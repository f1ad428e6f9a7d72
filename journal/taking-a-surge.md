# Taking a surge, and a stall

**Problem.** When the load rose from 3,000 to 10,000 a second at once, the p99 was 3.4 to 5.4 s. A stall of a second near the limit made some users wait 5 to 10 s. And since [the brake](one-brake.md), those who got in during an overload waited 2.1 to 2.7 s.

**Causes.** A door's room was the rate lately *shown*, which on an idle network says nothing of its limit. Whoever it then turned away became a retry, and retries enter only when nothing queues, so they stood behind all newcomers. Shedding also shrank the room at once, which shed more.

**Changes.** Figures are from the model of the doors (`SurgeTest`), in ms.

| Change | Case | Before | After |
|---|---|---|---|
| While receipts come with no queue, the room is the rate shown over the share of time that cuts took, up to four times | 3,000 to 10,000 of a possible 12,000, with votes 60 ms slower than usual: the longest wait | 1,301 | 629, the usual wait |
| Until a door has shed for a second in all, it keeps its whole queue, and takes retries as new | A stall of 1.5 s at 87% of the limit: the p99 of 26 s | 6,759 | 2,912 |
| In a lasting overload the queue yields as far as it ever does, from a third shed | 1.5 times the limit: the longest time from lane to cut | 798 | 620 |

Taking retries as new gave 4,370 to 3,433 of the second row by itself.

**On real validators,** unaudited, on a machine whose other load changed by the minute. Four shared two cores and were offered 6,000, and then twice 7,500, a second. The mean time from door to receipt after 20 s of that was 1,598, 1,880 and 1,940 ms before, and 1,597, 1,586 and 1,530 after. They carried 5,492, 3,640 and 3,005 a second before, and 4,337, 5,731 and 3,632 after, which shows only the noise. The builds differed in other things too.

The surge itself is **not shown** on real validators. Four of one core went from 2,000 to 6,500 a second with a p99 of 606 before and 799 after, and hardly any door shed. From 2,500 to 8,000, which filled their cores, it was 5,655 and 2,647 before, and 3,137 and 6,929 after, with a late generator each time.

**Why two signals.** A quick validator among slow ones is idle in an overload, so its own share of time would overrate the network. Waits alone come a whole path late, and a network at nine-tenths of its limit would take seconds of queue before they did.

**What failed.**

- Giving up 85% of the queue, not 70%. Waits in an overload fell by another 150, but the room was then smaller than the retries' own. They shut newcomers out after a burst: a p99 of 7,873.
- Yielding fully from 4.5 s of shedding. More of a burst was left outside, and the p99 five seconds after it was 724, against a bound of 540.
- A grace of 1.5 s did better for the stall, and worse after a burst.

**Still marginal.** Five seconds after a burst that marks no retries, the p99 over four seeds was 538 to 613. Counting three quarters of the unheard blocks' time for retries gave 506 to 628, and took a marked burst from 506 to 493 in all four. Half was worse for both. So the test of 540 passes for its seed, and not for every seed. Among 24 doors of which a few take most, the overload's longest wait did not fall.

**Mended later.** A tester, a model, found that two tests of `OverloadTest` held for one seed of eight, where 0.7.0 held for all. The figures are from the model of the doors, as the least and the most over 12 to 18 seeds.

| Change | Case, and its bound | Before | After |
|---|---|---|---|
| Those who may be of a flood get no headroom | The honest p99 beside a valid flood: 1,000 | 951 to 1,116 | 816 to 926, with an early form of the next change |
| Once a door has shed for a second, retries get room by the eighth power of its idle share, and all of the unheard blocks' time | The p99 five seconds after a burst that marks no retries: 540 | 492 to 628 | 490 to 536 |

The price is that the last retry of a burst is served later: after 26 to 29 s in one case, where it was 23 to 24. No room at all for an idle core left some unserved. The sixth power with three quarters of that time took a fivefold burst past its bound of 10 s in five seeds of twelve.
