# Consent names its account

One signature counts for every signer for which an intent lists its key, and the file's writer chooses those. A model tester used that to make a co-owner [pay out her own money](bugs/sign-hides-the-caller.md).

| Option | Why, or why not |
|---|---|
| Only show more rows | Needed, but the manual told every co-owner to pass `--allow-draws`, and people do not read 64 letters of an address twice |
| A signature for each signer, in the ledger | It changes the format and the rules, and the tool would still have to ask which to make |
| Always need the account's file | It breaks what the manual of 0.8.0 told owners to run, and guardians have no such file |
| Refuse a key that signs for more than was named | Chosen |

What is named is what the user already gives: a key, or an account's file. A key may sign for one account that was not named, if it does so as its owner or guardian, so the old advice works for an honest file.
Beside that it may only sponsor, since a guardian usually pays for the proposal. The first draft allowed any pair of a caller and a sponsor, which is exactly the trap: the victim calls, and the firm pays.

A bare key still signs a file that is for its holder alone, or for another of the holder's accounts. The rows say so, and the account's file refuses both.

## One description

`sign` and `--out` had rows that `deploy`, `call`, `submit` and dry runs lacked, and records had a third set. Now `Description` serves all that sign or send, and shares `Roles` with records.
Its test flips every bit of six intents, and needs other rows, the id apart, or a refusal. For that the rows have serials, seats, a change's version and the ceiling itself, none of which they had.
