# Holding cuts for an archive that is away

**Problem.** Validators prune cuts after one to two minutes, so an archive that is away for longer [loses deployments](bugs/lone-archive-loses-cuts.md) unless another has them.
A second archive does not help at a switch of rules, which [stops both](bugs/upgrade-stops-every-archive.md).

Only the last three options were built. The others were judged by reasoning, with no measurement.

| Option | Verdict |
|---|---|
| Every validator keeps an hour of cuts | A start reads all kept cuts, so every restart would pay, in networks with no archive too |
| The switch waits for old followers | A stranger could put off rules that fix bugs |
| One hold for each login, which moves after a time with no request for old cuts | `devnet` and `host` give all their followers one login, and a time only guesses whether a gap is filled |
| One hold for all listed followers, which any request for a new cut moves | Built first. An archive with a gap [ended its own hold](bugs/returning-archive-ends-its-own-hold.md), as did any other listed follower, or a restart |
| Each listed archive says what it still wants, and a switch holds cuts for anyone | Built second. An archive with default settings still lost its cuts |
| Any archive says so | Chosen. A stranger can make a start read 1 GiB, which took 1.6 s for a bare log on our disk, and no lost deployment can be replaced |

Every 2 s an archive sends its sources a `HoldRequest`, with the lowest height that it lacks or has not synced, and has not given up. It syncs every 10 s.
While that cut is old enough to prune, or no request comes, `CutHold` stops pruning where it stood.

A hold ends after 1 GiB of newer cuts, each charged 8 KiB more for its place in the heap. That is about 18 hours of an idle network, and under two at 20 cuts a second. History is held from the same height, since it has the cuts' proofs. A disk that is nearly short overrides it at once.
Each hold's height and budget are the name of an empty file, rounded down to 2,048 heights and 16 MiB. So the name seldom changes while the archive keeps up, and restarts cannot prolong a hold.

An archive is known by a random number that its folder keeps, and by a run's number that rises by a random step at each start. A run takes over the hold of the latest below it, [however many a source has missed](bugs/two-restarts-strand-a-hold.md). Each source sees the folder's number hashed with its own address, the machine's boot and the folder's path, device and inode, and cannot end a hold at another.
A source tracks 64 archives. Any more share holds that no request can move, so a crowd can only make it keep more, and never over one budget.
