# An overload goes at the pace of nine-tenths

## The problem

Offered twice 10,000 a second for 30 s, 72 of 300 validators were not ready, of the 99 that may be out. 69 still were 25 s after the load had fallen. [That run's](where-the-time-goes-in-0.9.0.md) samples, with each pair for the 201st and the 270th validator:

| Seconds | Offered | Run, a second | Time spent running cuts | From a final cut until it has run, ms | Not ready |
|---|---|---|---|---|---|
| 110 to 115 | 10,000 | 10,016 | 63%; 80% | 59; 101 | 13 |
| 125 to 130 | 20,000 | 11,737 | 97%; all | 1,545; 2,330 | 35 |
| 145 to 150 | 20,000 | 12,139 | 92%; all | 702; 2,032 | 72 |
| 165 to 170 | 10,000 | 13,087 | 89%; 99% | 215; 1,298 | 70 |

**There were two causes.** A door frees room when a result is certified, and allows a queue. So in an overload the 201st validator always has a queue, and all who are slower fall behind: it would have gone on to 99. Those who trailed were nearly all among the third that took longest for a deployment before, and few had time stolen.
And afterwards retries entered whenever the *quorum* had no queue, which held the network at 13,000 a second, and the same 70 out.

Our first guess, that doors go by the median validator, was near but wrong: they go by certificates, and by no one's own speed.

## The options

| Way | Verdict |
|---|---|
| Always leave the quorum a fifth idle | Not built. Every network loses that, even one of even machines |
| Each door goes by its own core | Not built. Clients fail over to the quickest doors |
| Doors admit less while many trail | Not built. With no measure of what the quorum could do, liars could take the rate to nothing. A rate that is remembered from earlier is wrong after a cold start |
| The leader makes smaller cuts | Not built. Voters, of 0.8.0 too, take that for shunning |
| A slow member signs what a third have computed | [It weakens every receipt](bugs/needed-survivor-is-silent.md) |
| **Validators sign their results as a slower machine would** | Chosen. Doors follow certificates already. The bound is each validator's own, and needs no estimate and no agreement |

A member whose door has closed because it lags tells the others. Past 4% of the committee, and fully at 8%, each adds up to a third to its time for a cut before it signs. `Restraint.java` has the bounds. Meanwhile retries get a sixteenth of the rate, and more only from a core that is two thirds idle.

**It is tied to shedding on purpose.** On noisy hosts a fifth have trailed at a load that the quorum carried whole. Waiting for them would have turned users away, and liars could have done that to any network that is over three quarters full. So a validator adds at most half of the share of new deployments that its door is shedding already.

## Measured

All but the last section had marks of 5% and 10%, and took a core that was half idle for quiet.

In the simulator, with the spread of speeds of that run and clients that fail over. A load of 1 stands for its 10,000 a second. One seed each.

| Validators | | The most not ready: in 28 s of twice the load; in the 20 s after | Carried, from its 8th second | Median wait 8 to 12 s after, ms |
|---|---|---|---|---|
| 20 | Before | 4; 5, when the run was stopped after 8 s | 1.36 | Not run. It was 1,042 just before |
| | Now | 2; 2 | 1.11 | 651 |
| 40 | Before | 10; 10 | 1.36 | 920 |
| | Now | 4; 4 | 1.11 | 666 |

So it holds them to a tenth, with no margin. One in each was too slow for the usual load, when the median wait was about 480. While retries last, the wait stays a third above that.

**On four real validators** of one core, each half taken by another process, results were held back in an overload, and both audits were clean. With the slowest a fifth slower it stayed ready through the 20 s that were watched. In a second run it was fully busy before the overload, and was not ready for 30 s, against 15 on 0.8.0. Rates swung twofold within each of those runs, so they show no gain.
They did show that the slowest put its own results off by the whole 2 s, and was still late 10 s afterwards. A wait can now pass the age of the oldest uncertified result by only 0.4 s. With no such margin it could not grow where votes are quick, and the test failed.

**What it costs.** An overload of uneven machines carries about a fifth less, and a quarter at most, even where those who lag are too slow to be helped. What it has shed is served later or expires.

**A wrong turn.** The first build changed nothing in the simulator, which charges for a job after it has run. The time for a cut now ends when the loop hears of it, which is also when it could be signed.

**Left.** A validator whose door has no clients sees no overload, and signs at once. A tenth had none in that run, which matters little. Where clients use under a third of the doors, an overload runs as it did.

## On 300 validators

One run of `a198a433`, on other and quicker hosts, so only its counts compare with the first table.

| Seconds | Offered | Run, a second | The 201st validator's time spent running cuts | Not ready |
|---|---|---|---|---|
| Just before | 10,000 | 10,019 | 58% | 9 |
| 0 to 30 | 20,000 | 9,858 to 12,225 | 76 to 86% | 18 to 30 |
| 30 to 60 | 10,000 | 11,761 to 13,403 | 70 to 83% | 30 to 36 |

**The overload met its bound of 30, and the retries missed it.** They added about 2,700 a second. A third of that entered at the 44 doors whose cores were under half busy, and the rest is about what the doors' own parts allow while the marks are half passed. We think that they were, since one that has caught up says so, but is not ready until it has fetched the receipts that it leapt over.
So the marks were lowered, and only a quieter core takes more. That is tuned on this one run, and has not been run on 300. With 40 simulated validators it changed little: 2 to 4 were not ready, where it had been 3 to 4.

**It may slow the way back from a power cut.** 96 validators, offered 10,000 a second, ran 8,600 to 10,200 from the 15th to the 65th second after the silence, with a median wait of 1.2 to 1.7 s. The 65th quickest ran cuts 82 to 95% of the time, where it had needed 65% before, so cold code was the main cause. But a tenth held their results for up to 0.8 s each, and those may have been the ones that a quorum waited for. So this may have cost the 5 to 18% that was idle, and with it the chance to drain the queue.
A door sheds a larger share of first tries than is lost in the end, which lets the shedding feed itself near the limit. To go by the square of that share would weaken this, and has not been tried.
