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

## A second trial

Two fresh testers, both models, repeated the trial on `a549d0a6`. Neither read the runtime. **It missed the target**: 7 of 10 kept their intent where 8 should, and the second tester found three faults of the language.

### The author's results

It wrote ten new contracts, with their intents and scenarios, before compiling any. Seven compiled, and `licences`, `loyalty` and `loan` each lacked a `collect()`, which the compiler named.
Once they compiled, seven kept their first intent in its own tests. Five did both. Each tester judged the three failures to be the author's, though the second had read the first's verdicts.

| Contract | Failure | Why it is the author's, and what the manual lacked |
|---|---|---|
| `royalties` | One block paid the service 1,000 and then gave away half the shares. The giver got 500 | The manual says that `collect()` gives what earlier cuts paid, but only in one cell of a table |
| `subscription` | A row's deposit of 1 was locked for good, and 20 of fuel came back only when a dead timer fired | The manual says that a kept row keeps its deposit, and that a timer cannot be cancelled |
| `loan` | With the lender and the service both frozen, the borrower could not repay | A `rehome` had no `else`. Any address can be frozen, but the manual never says so of `self()` |

### The robbery of the finished ten

The second tester tried all ten in 46 scenarios: 9 attempts worked, 29 failed, 5 did only what the intent allows, and 3 were controls.
It repeated the first two rows below on a devnet. There it also raced ten payments, withdrawals, bids and spends, a freeze among them. They fell into four cuts, and all paid rightly.

| Contract | Attack | Harm | Whose fault |
|---|---|---|---|
| `treasury` | Someone donates dollars, which it does not name. The publisher takes them with `payPublisher`, and no vote | 1,000 | **The language's** (1) |
| `dutch` | The seller buys out his own auction, which ends it, and deploys other code under its label. A buyer who had checked it calls it by name | 5,000 | **The language's** (2) |
| `royalties`, `licences` | As for `treasury`: dollars go to an artist with no shares, or to the store | 1,000 each | **The language's** (1) |
| `vesting` | The employer gives the grant a third address as its home, which is later frozen. Neither party is frozen, yet the worker cannot claim | 1,000 locked while the freeze lasts | **The language's** (3), narrowly |
| `subscription` | The merchant sets the longest period. `toInt(now() + periodMs) else now()` then charges again at once | 5,000 for no service | The author's: a careless `else` |
| `licences` | One block hands back and buys again, before each cooling-off ends | A licence that is never paid for | The author's |
| `loyalty` | Points paid to the scheme's address go to the operator, who spends them at its own shop | 100 of the reserve | The author's: it could collect its own points |
| `royalties` | The author's own payment in the cut of a gift | 500, against the first intent only | The author's |

`rental`, `tickets` and `loan` stood up. Repeated calls in a block, calls after an end, false assets, a source that calls a private method public, re-entry by an upgrade, a notice that overflows and ended counterparties all failed.
The author thought that the language forces `rental` to return an award to a frozen tenant. It does not: with `self()` as the pot's home, the landlord was paid.

| | Why no author could be expected to stop it | The smallest rule that would remove its kind |
|---|---|---|
| 1 | The manual describes `payPublisher`, but a service that never ends cannot refuse it, replace it, or collect an asset that it does not name. `deploy` says only that tokens are "held for good" | The source names who gets uncollected assets, as it names an heir |
| 2 | The manual calls the code final, and `name` showed it as open until 2096. A call signed before the swap was refused, but `tollgate call` finds the name anew, with no warning, and takes no id | A label stays taken until its declared latest end, even after `endAt` |
| 3 | The manual says that a stack's home is the purse that it was drawn from "until you change it", and not that a caller may have. `rehome(pot, caller())` stopped the attack | A block cannot pass a freezable stack whose home is not its caller |

The first rule [was built](bugs/publisher-takes-stray-assets.md) afterwards. The second was not, but [`call` now takes an id](bugs/early-end-frees-the-label.md).
The third would not hold: the payer could pass the stack through a service of its own, or be frozen itself. The manual now says to rehome such money to the service.

## A third trial

Two more fresh testers, both models, repeated the trial on `1a8d0784`. Neither read the runtime. **It missed the target**: 6 of 10 compiled and kept their whole intent as first written, and the second tester found one fault of the language.
Leaving aside errors that the compiler named, as the target does, 8 of 10 worked. So the miss is that fault, and the robberies that the author's slips allowed.

### The author's results

Eight compiled. `pawn` and `option` lacked a `collect()`, which the compiler named, and then kept their intent. So did `emoney`, `vesting`, `rain`, `drought`, `royalty` and `circle`. The author saw no wrong payment.

| Contract | Failure | Whose fault |
|---|---|---|
| `credit` | The heir was frozen at the end, and 300 stayed at the service's address after the thaw | The manual's |
| `tenancy` | 3 tokens that were paid after the end stayed there too | The manual's |

**Neither sum is locked.** On a devnet, the second tester got the heir of `credit`'s first draft both the 300 and a late 3, with `atomic { estate<money>(id, born, heir) }`, which anyone may send. The importer, posing as the heir, got nothing.
But the manual says that the heir "gets" later payments, and only links to those steps. No command takes them, `name` no longer shows the id and height after the end, and a wrong heir gives `executed` and pays nothing.

The author also found that statements omit a burn or a rehoming of money that an earlier call held, and that a scenario pays the heir a step after the end. The second tester did not check these.

### The robbery of the third ten

The second tester tried all ten in 40 scenarios: 9 attempts worked, 30 failed, two of them at the compiler, and 1 did only what the intent allows.
It repeated the first row on a devnet. Its one race there, for `circle`'s seats, fell into separate cuts, so calls shared a cut only within a block.

| Contract | Attack | Harm | Whose fault |
|---|---|---|---|
| `drought` | Its `rain.rho` says `ends never`, but it is deployed on a service with the same methods that ends. Then `settle` always aborts | 600 locked for good | **The language's** |
| `drought` | The insurer deploys it on a `rain` that lies | 500 not paid | Not the language's: `name` shows the pinned import, whose source a user must read too |
| `pawn`, `option`, `credit` | The issuer freezes both the payee and the service, so no one can repay, exercise or certify in time | A pledge of 5,000, an option, a shipment of 300 | The author's: `rehome` or `join` has no `else`, though the manual says that `self()` can be frozen. It needs the issuer, whom the author trusted |
| `royalty` | Income in euros all goes to the label, as heir | The artist's 300 | The author's: it could name a joint heir |
| `royalty`, upgraded | The artist raises her price just before a buyer overpays | 450 | The author's |
| `royalty`, upgraded | Income in the cut of a sale goes to the buyer | 300 | The author's: the manual says what `collect` sees |
| `vesting` | After `revoke`, one turn's fuel waits for the dead timer | A delay | The author's: a timer cannot be cancelled |

`emoney`, `rain`, `tenancy` and `circle` stood up. Repeated calls in a block, false assets, foreign homes, ended counterparties, moving frozen coins through a service or its heir, rounding, overflowing times, and upgrades that re-enter or draw on a signer all failed.

The first row is the language's because the author wrote against a service that never ends, and nothing catches an abort. An upgradable stand-in is refused as `type-conflict`, but one that ends is accepted.
`deploy`, `call` and `name` of `drought` warn of nothing, and nor does `prove` when the imported file itself ends. Only `name` of the import shows its end.
The smallest rule that removes the kind: **a service that never ends may import only services that never end**, which the ledger checks when it binds the import. A service that ends needs no such rule, since its stacks go home.

That rule [was then built](bugs/import-that-ends-locks-money.md). A burn of held money is now in its owner's items, and the manual shows how to fetch an estate. [A rehoming of held money](bugs/held-money-leaves-no-item.md) still shows nowhere.
No fresh tester has tried these changes.

## A fourth trial

Two more fresh testers, both models, repeated the trial. The second used `c85f6f3f`. It had read the trials above and the author's verdicts, but not the runtime.
**Neither found a fault of the language**, and 8 of 10 worked as first written in the author's tests. **The target's last part was missed**: the second tester robbed `cover` and `loan` through the author's slips.

### The author's results

Nine compiled. `emoney` lacked a `collect()`, which the compiler named, and then kept its intent. So did `lease`, `subs`, `cover`, `royalties`, `circle`, `hotel` and `agency`. The other two passed their first tests and failed later ones.

| Contract | Failure | Whose fault, by both testers |
|---|---|---|
| `vesting` | A frozen employer could not revoke, so the worker kept vesting | The author's: a `deposit` had no `else`. The author mended it |
| `loan` | With the lender and the service both frozen, no one could repay, and the lender got the pledge | The author's: a `rehome` has no `else`. With the manual's `else`, the second tester saw both paid rightly |

The second slip has now come up in three trials running. The manual covers it, but the compiler asks for that `else` only in code that may not abort.
On a devnet the author also saw a statement book a service's deployment to the service that it imports. The amounts were right.

### The robbery of the fourth ten

The second tester tried all ten in 55 scenarios: 9 attempts worked, 41 failed, two of them at the compiler, 4 did only what the intent allows, and 1 was a control.
One of the nine repeats `loan`'s failure above. The last row below is a tenth, from a devnet where a unit of deposit cost 100.

| Contract | Attack | Harm | Whose fault |
|---|---|---|---|
| `cover` | Before departure, the oracle's reporter insures, reports a delay and claims, in one block | 630 | The author's: it trusts the reporter, and `claim` tests no time |
| `cover` | The insurer deploys it to close before departure | A premium of 50 for no cover | The author's: it checks no dates |
| `loan` | The asset's regulator lends, and then freezes the borrower | A pledge of 800 for 500 | The author's: the deadline runs during a freeze |
| `vesting` | The regulator freezes the service | 1,000 waits for the thaw | Neither's: that is what a freeze is for |
| `royalties` | The label pays in 3 × 10^18 three times, so the running total is full | All later income is locked for good | The author's: the total should be a `Wide`. It needs the issuer's mint |
| `cover` | The insurer deploys it on an oracle that ends, though `flights.rho` says `ends never` | 500 not paid | Not the language's: whoever deploys chooses the import, which could as well lie, and `name` shows it |
| `agency` | The agent deploys it on a hotel that keeps the change | 285 | Likewise |
| `subs` | After `cancel`, one turn's fuel waits for the dead timer | A delay | The author's: a timer cannot be cancelled |
| `loan` | The borrower asks for a term of a century, and repays at once | The lender's 206 for the timer is held that long | The author's, likewise |

The oracle that ends is the closest call, since the manual did not say that the imported file's `ends never` binds nothing.

`emoney`, `lease`, `circle` and `hotel` stood up. Repeated calls in a block, false assets, foreign homes, ended counterparties, frozen coins in a service, rounding, upgradable stand-ins for re-entry, and upgrades that skip their notice all failed.
The third trial's rule held: `agency` could not be deployed on a hotel that ends.
On the devnet, acting as a living service's estate failed. A payment, two collections, two redemptions of the same coins and a freeze were raced. They fell into three cuts, two in each, and all paid rightly.

The manual now says that a freeze stops no clock, that a pool which never ends must `collect`, and what a service that ends can import. No fresh tester has tried those words.
