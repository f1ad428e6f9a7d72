# Limited keys

A bot that bids all day needed the key to all of a firm's money. A purse that was bound to one program [did not bind it](bugs/bound-purse-takes-any-imports.md).

**An allowance is one more purse in the demand.** The merge already sums demands by purse and executes nothing, so it settles two spends at two validators with no new rule. The runtime then counts what each call has really used.

| Question | Choice | Why not the other |
|---|---|---|
| Where are limited keys kept? | In the account's one record, and every change is a new version of it | With a row each, replacing the owners would have to find and void them, and a proof of who can sign would need a range. The price is a bound of 12 KiB, and a rewrite at each use |
| How does pricing know that a key is limited? | The intent says so, and the check of authority compares | Direct calls are priced on many threads, with no state |
| What may it sign? | Payments to arguments, or one call | A list of imports is not enough: a block can call an allowed service and pay a thief. With both in one block, a payout from a service would pass the allowance |
| What counts? | Draws, and the fuel and deposit that were used | Counting the net change would let a key spend whatever a service pays back. Counting the whole demand would charge for fuel that was never burnt |
| Where is it counted? | In the runtime, after the call | The merge's ruling is not the last word, since a cut can run out of time |
| Which refusal? | `no-room`, with the sum that is left | `short-of-funds` would name a purse that is full, and doors would take the account for an overdrawn one |
| Long windows? | Not for a limited key | A refusal takes their deposit outside the merge |
| The deposit? | For the largest version, for good | Returning it needs a refund to each payer, and adding a key could then fail where revoking one had just freed room |

[`AccountHistoriesTest`](../ledger/state/src/test/java/tollgate/state/AccountHistoriesTest.java) runs seeded histories against a model that knows keys only by number.

Left out: limited keys as sponsors, limits on arguments, and rolling periods. A key that keeps sending what is refused uses its account's share at the doors until it is revoked, for which a sponsor can pay.
