# Anyone can raise an open name's toll, and keep it

- Ids: K29
- Status: fixed
- Found by: a model, reading the records of 0.6.0
- Test: [`OffersTest.anOpenNameAddsNothingUnasked`](../../calculus/prover/src/test/java/tollgate/prover/OffersTest.java)

**Seen.** Anyone can raise an open name's toll and keep it. The libraries lack `deploy`'s dry run for tolls that no type shows.

**Cause.** Whoever listens first on an open name sets its toll, which is what makes it open. The prover refuses a large rise as `toll-raised`, and a built program is refused by the merge, so the loss is bounded, but the program cannot run.
The dry run for other tolls is in the command's `TollProbe`, and not in the libraries. See [calculus/syntax/README.md](../../calculus/syntax/README.md), [clients/README.md](../../clients/README.md).

**Tried, and undone.** Both libraries' `submit` made that dry run, once for each program and its imports, and held back a call that fell short as `unknown`. `invalid` would be false, since anyone with a copy can still have it accepted. With no answer in 5 s they sent the call, which needs fewer validators. A model tester broke that twice before any release:

- [One stranger's message stopped a worker for good](one-dear-message-blocks-a-worker.md), which is worse than the fault that the check spared.
- [A burst timed out its own dry runs](burst-sends-calls-that-fall-short.md), and was sent.

Another attempt must tell an offer that the source states as its limit from one that is too low by mistake. A dry run's fault does not. The command's `submit` keeps its dry run, since it fails with advice and has `--allow-faults`.

**Why squatting has no fix.** A message must bring what its listener's run costs, or that run is unpaid. An open name has no owner, so the ledger cannot tell a squatter from the listener that the sender means. A cap on tolls would only let the squatter take the messages at the cap. A sender never pays more than it signed for.

**Kept open,** since a model reader found that a fix is not ruled out. The argument covers squatting, and not the libraries' lack of a check.

**Fixed in 0.8.0.** [Open names may add nothing to a cost](../strangers-prices.md) unless the signer gives `--fuel-max`. [The libraries' part](burst-sends-calls-that-fall-short.md) is refused by the prover.
