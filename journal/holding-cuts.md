# Holding cuts for an archive that is away

**Problem.** Validators prune cuts after one to two minutes, so an archive that is away for longer [loses deployments](bugs/lone-archive-loses-cuts.md) unless another has them.
A second archive does not help at a switch of rules, which [stops both](bugs/upgrade-stops-every-archive.md).

Only the last option was built. The others were judged by reasoning, with no measurement.

| Option | Verdict |
|---|---|
| Every validator keeps an hour of cuts | A start reads all kept cuts, so every restart would pay, in networks with no archive too |
| Hold cuts for any follower that falls silent | One request of a stranger would do the same |
| The switch waits for old followers | A stranger could put off rules that fix bugs |
| Hold them for listed followers, and for anyone after a switch | Chosen. The operator decides the first, and the second is rare |

`CutHold` stops pruning where it stood, a minute below the follower's last request, so it also covers what a power cut took from that follower.
A hold ends after 1 GiB of newer cuts, each charged 8 KiB more for its place in the heap. That is about 18 hours of an idle network, and under two at 20 cuts a second. A short disk ends it at once.
