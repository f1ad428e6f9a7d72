# Holding cuts for an archive that is away

**Problem.** Validators prune cuts after one to two minutes, so an archive that is away for longer [loses deployments](bugs/lone-archive-loses-cuts.md) unless another has them.
A second archive does not help at a switch of rules, which [stops both](bugs/upgrade-stops-every-archive.md).

Only the last two options were built. The others were judged by reasoning, with no measurement.

| Option | Verdict |
|---|---|
| Every validator keeps an hour of cuts | A start reads all kept cuts, so every restart would pay, in networks with no archive too |
| Hold cuts for any follower that falls silent | One request of a stranger would do the same |
| The switch waits for old followers | A stranger could put off rules that fix bugs |
| One hold for each login, which moves after a time with no request for old cuts | `devnet` and `host` give all their followers one login, and a time only guesses whether a gap is filled |
| One hold for all listed followers, which any request for a new cut moves | Built first. An archive with a gap [ended its own hold](bugs/returning-archive-ends-its-own-hold.md), as did any other listed follower, or a restart |
| Each listed archive says what it still wants, and a switch holds cuts for anyone | Chosen. The operator decides the first, and the second is rare |

Every 2 s an archive sends its named sources a `HoldRequest`, with a random number that its folder keeps, and the lowest height that it lacks and has not given up.
While that is not the present, or none comes, `CutHold` stops pruning where it stood. That is a minute below what the archive last had, so it also covers what a power cut took from it.

A hold ends after 1 GiB of newer cuts, each charged 8 KiB more for its place in the heap. That is about 18 hours of an idle network, and under two at 20 cuts a second. A short disk overrides it at once.
What is left of each budget is the name of an empty file, rounded down to 16 MiB. So the name does not change while the archive keeps up, and restarts cannot prolong a hold.
