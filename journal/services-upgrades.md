# Upgrading a service

**Problem.** A service with a mistake kept it for good. An upgrade must change its code while callers' proofs, stored timers and rows stay valid, and the merge must still add proofs and never execute.

Only the chosen side of each choice was built. `ServiceUpgradeTest` in `ledger/state` has the stories, and `Succession` in the kernel the rule.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How code is posted | As the argument of a method, whose primitive checks the caller and the program | A third kind of deployment would have touched the merge, sponsors and both clients, and a service could not have been an admin |
| When it takes effect | In the service's own turn, in order with its timers | At the first call after the notice: the merge would have to load posted code to judge that call |
| How a timer finds its method | By its place in a list of names that only grows | By index: the compiler orders methods by who calls whom, so one new helper would move them all |
| What a call of an own method adds | That method's need | Its published cost, which would double at each level of calls |
| New cells | Their first values run, on 256 prepaid steps. If that aborts, the old code stays | Blanks: `cell fee: Nat = 5` would have been 0, and an address would have been no one's |
| Room to grow | The factor, and 16 steps, 2 units of room and 4,000 ticks for each multiple | The factor alone: a method that stores nothing could never gain a row |
| The first program | It stays, with its deposit, so that the terms still hash to the service's id | |

A posting reserves for the largest program and the most cells, about 500 units of room, and 800,000 ticks for checking it. What it does not use comes back at once.

**Left out.** The design lets one method ask for more room to grow than the rest. A call's bytes do not say that its service is upgradable, so a co-signer with no network is told only that this is unchecked. The intake weighs an importer by its imports' sizes at its birth, though a cut counts their real loading.
The reference model does not upgrade.
