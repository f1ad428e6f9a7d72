# The explorer misreported refusals, signers and values

- Ids: none
- Status: fixed
- Found by: a model tester, in Chromium, on 0.8.0
- Test: [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts), [`client.test.ts`](../../network/api/src/test/browser/client.test.ts)

| Seen | Cause | Fix |
|---|---|---|
| A key over its allowance was told that the ledger is nearly full | The page had its own text for `no-room`, which has several meanings | It shows the refusal's message, as the command does |
| A limited key's payment looked like the owners', and a guardians' proposal like the account's own act | It showed only the signers' addresses | The API gives each signer's `approvers`. The page shows them with their role, and all that a change of keys sets |
| In a stall, assets and hashes were shown as addresses | Types came from the program, which is not served then | The API gives `types` with the arguments |
| A large `Wide` was shown as bytes, and an address beside one in hexadecimal | One guess was made for a whole value | Each part is shown by its own type |
| An owner that had replaced its key was listed unmarked | Only the account's own record was read | Each owner's is read too |
| A table looked empty | Its row had an empty value | It names `tollgate state` |
| A notice of 90 minutes was "1 h", "its keys have changed" was false, and an allowance had no period | Wording | It is exact |
| The board said "Sending…" for good if its sponsor hung | No time limit | After 15 s it says that nothing was sent |
| A co-signer's history had a raw reference, a fault was at "line 0", and `tg1abc` was told to start with tg1 | Cases that were not foreseen | Each has its own words |

**What remains.** Events and plain Rholang have no types, so a `Wide` in an event is bytes, and a plain number of 13 digits is also shown as a time. For the first seconds of a stall a validator cannot tell it from its own lag, and says that it is not keeping up.
