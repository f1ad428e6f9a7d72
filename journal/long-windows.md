# Days for co-signers

## The problem

An id must be remembered until its window closes, and a refusal is free. So windows were ten minutes, and a second signer had to be at hand. At 10,000 refusals a second, a window of a week would have a flood keep 190 GB for nothing.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| A counter for each purse | It orders a company's payments, and one lost file blocks the rest. Released clients could not sign it |
| A long consent, which the last signer wraps in a short deployment | The consent needs the same memory, or it could be used twice |
| Remember only what is accepted, and drop what would be refused | The signers get no certified answer, and a payment that they saw fail can run next week |
| **One unit of deposit for the id, accepted or refused** | Chosen |

The ledger keeps nothing until the deployment is submitted, and the last ten minutes are free as before. So no short window pays or reads anything more.

A refusal's unit is taken after the merge, from what the accepted demands leave. Taking it before would have made the merge's balances differ from the state's. A payer who lacks it is not judged at all, and the door says so first.
The price is that a refusal can now have a debit. Release 0.3.0 verifies such a receipt.

The ids are placeholders in one table of the machine, ordered by when they can go. They so have deposits, holdings, refunds and a place on disk like any term, and none is in memory. The key holds 24 bytes of the id.

Seven days is the command's default only while a signer is awaited, since a signature cannot be taken back. The libraries keep their minute: a longer default would be refused by a network that is still under rules 3.
