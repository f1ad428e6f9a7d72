# Itemised movements

**Problem.** A receipt had one debit for each purse, which lumped the sum, the fuel and the deposit, and one credit, which lumped change, refunds and payments. The explorer guessed counterparties from the sums, and named no one for an escrow's payout. Assets had no place at all.
A deployment already costs about 100 µs and 2,300 written bytes, so there was little to spend.

**What is stored.** The machine and the services note *legs*: fuel burnt, a deposit come home, a payment, a mint, a burn. A change of home is a payment, since it is a change of owner. Whatever of a balance's change no leg explains is still the purse's own, so it went into a contract or came out of one.
Items therefore add up by construction, and `hold` and `release` cost no bytes. Legs name purses by their place in the receipt.

| Option | Result |
|---|---|
| Derive everything from the sums | Free, and right for transfers and payouts, also under older rules. It cannot tell a kept deposit from a bid, or an escrow's payout from a refund. It fits 40% of the freight workload's receipts |
| Store every receipt's legs | Not built: those 40% would pay for nothing |
| **Store them only where the derivation differs from the truth** | The writer compares the two, so under rules 6 the derivation is never a guess |

**How it travels.** A third version of receipts would have saved about 45 bytes in each that has legs. But a stranger can put a receipt in anyone's history, so one payment would have stopped any client of 0.5.0 for good.
The legs and the assets are names under the zero address instead, as `typed` is. That hides a new message in an old one, and it had two traps:

- A refusal lists whatever imports its sender chose, so it could have forged a payment in dollars. A refusal's names are never read as notes.
- An older client calls a page of history a lie if it cannot see the purse in each receipt. A binary page leaves out those that concern it only through an asset, unless it asks with `assets=true`. It pays a request for each page that is filtered: 0.5.0's `history --limit 1` gave up after 30 s behind 15,000 such receipts.

The command of 0.5.0 deployed an escrow, read histories that had assets in them, and verified this release's saved receipt. It cannot decode the two new refusals, which it meets only in whole cuts.

**Cost**, on the freight workload.

| | Plain | Services |
|---|---|---|
| Receipts that store legs | 60% | 60% |
| Bytes of receipts for a deployment, without and with (15,000 deployments, read through the feed) | 365, 406 | 345, 385 |
| Share of a cut's CPU samples in itemising, at first (`bench ledger`, flight recorder) | 3.8% | 6.0% |
| With plain loops in place of `forEach` | 2.8% | 4.9% |

That is about 1.3 and 1.9 µs a deployment. Whole runs in turn could not resolve it: before the loops, old and new gave 21,600 and 16,900 a second and then 12,400 and 14,500 for plain, and 26,300 and 23,700 and then 24,100 and 24,500 for services.

**Left out.** A purse has no item in a receipt that does not move its balance, so the payer of an escrow never sees its payout. A deposit whose refund is put off to a later slice shows as a `release`.

**Changed since.** Counting a change of home as a payment was [a mistake](bugs/payment-that-never-arrived.md), and [prepaid fuel](bugs/statement-omits-the-contract.md) has its own item.
