# Ten contracts from the manual

**Question.** Can a newcomer write a business's contracts from the manual alone, and do they pay the right parties as first written?

**Method.** The testers are models. One read only the README, the manual and the examples. It wrote each contract's intent for every party's money, the contract and a scenario, all ten before compiling any.
It then tested a few more cases of those intents, and ran four on a devnet: the coin, the credit, the index with its upgrade, and the hedge. Another tester then tried to rob them.
[The finished ten](../tools/cli/src/test/resources/ten) run in `ScenarioTest`, and take under 4 s from the command.

## First drafts

| Contract | Uses | Compiled | Then kept its intent, in its author's tests |
|---|---|---|---|
| `euro`: a coin with tellers and wires | Its own freezable asset, a timer | Yes | Yes |
| `credit`: a letter of credit | Any asset, timers, an end | Yes | **No: the same documents could be drawn on twice** |
| `invoices`: factoring | Tables | Yes | Yes |
| `syndicate`: a fund that buys invoices | Calls with money, an end | Yes | **No: a late debtor paid the manager, who could also sell the fund his own debt** |
| `repo`: secured loans | Two assets, freezes, a timer | Yes | Yes |
| `index`: paid prices | An upgrade | Yes | Yes |
| `hedge`: a swap on that index | Two signers, a call, an end | Yes | Yes |
| `mutual`: insurance with shares | Its own asset, a pool, timers | No: it lacked a `collect()` | Yes |
| `demurrage`: daily charges | A timer that sets itself | Yes | Yes |
| `netting`: a clearing house | Loops in `on end` | Yes | Yes |

So, before [the robbery](#the-robbery), 8 of 10 worked as first written, apart from the one error that the compiler named. Two could pay the wrong party, and none was seen to lock money. The first scenarios caught only the late debtor.

| Wrong payment | Whose fault |
|---|---|
| Documents drawn on twice | The author's: paying removed the row that stopped a repeat |
| The manager's own debt | The author's: any debtor would do |
| The late debtor | The author's, with a trap. The heir gets all that is ever paid to an ended service, and the manual's section on ends spoke only of what "has been paid". It now says so |

The compiler cannot know who owes a service money, so that trap remains.

## What the trial changed

| Bug | Harm |
|---|---|
| [A forgotten purse became the caller's](bugs/forgotten-purse-is-the-callers.md), tried on purpose on the devnet | The wrong party put up a margin |
| [Two pieces of advice](bugs/advice-pays-the-wrong-party.md) | Wrong payments, if followed |
| [Scenarios lost a service at its end](bugs/scenario-loses-an-ended-service.md) | A sound test failed |
| [Scenarios dropped columns' names](bugs/scenario-drops-column-names.md) | Tests counted columns by hand |
| [`state` hid the asset](bugs/state-hides-the-asset.md) | A balance could not be judged |

One model chose and wrote all ten, and judged them itself, so this says little of people.

## The robbery

The second tester had read the runtime too. It read all ten, and ran the four attacks that looked promising as scenarios. All four worked.

| Contract | Attack | Taken | Whose fault |
|---|---|---|---|
| `hedge` | One block settles five times, though the first call ends the service | 5,000 for 1,000 | **The language's.** [Fixed](bugs/ended-service-called-again.md) |
| `repo` | A frozen holder pledges its coins through a service of its own, and the lender cannot foreclose | 1,000 | **The language's.** [Fixed](bugs/frozen-stack-pledged.md) |
| `invoices` | Just before a sale, the seller pays itself all but 1 of the debt and offers it again | 950 for a debt of 1 | The author's: `buy` does not say what debt it expects |
| `mutual` | The only underwriter gives the pool 10,000, so the next one's 9,000 buy no share | 9,000 | The author's: `underwrite` takes no least number of shares |

So 4 of the 10 first drafts stood up to both testers, and 6 do with today's language. The two slips are still in those contracts. After the fixes both attacks on the language abort, but no fresh tester has tried again.
