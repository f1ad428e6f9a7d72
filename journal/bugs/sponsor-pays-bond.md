# A sponsor paid a user's bond

- Ids: `sponsor-pays-bond`
- Status: fixed
- Found by: a model tester
- Test: [`SponsoringTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/SponsoringTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts)

`draw(payer, amount)` takes from whoever pays the fuel, and a signature covers every purse that its key owns. So a sponsor also paid for a
`wallet` that the user pointed at it, for its labelled purses, and for `#P`. With `--payer` and no `--key`, the command even made the sponsor the caller.

**Fix.** A key that owns the paying purse, when the caller does not, signs only if the program's header has no draw on a purse of that key's. The program must
be attached and have the hash that is signed. A draw that is marked as fuel counts too, since nothing in the checker treats it differently.
The first fix missed `atomic as wallet`, which speaks for a purse with no draw. Such a program may be given no purse of the sponsor's but the payer.

| Not chosen | Why |
|---|---|
| A rule of the ledger | Deployments that 0.5.0's clients sign would change their meaning, and some payers do mean to pay |
| A limit in tokens | TypeScript would have to evaluate formulas. Whether there is a draw needs only the header's layout |

A file whose first signer is the would-be sponsor looks like that key's own call. Only the signer knows better, so `--sponsor` and `sponsoredBy` say it, and refuse such a file.
