# A replaced key still signs for other accounts that list it

- Ids: none
- Status: open
- Found by: a model tester
- Test: none
- Meanwhile: replace a lost key in every account that lists it as an owner

**Seen.** After a key was replaced in one account, it still spent from others whose owners include it. The manual says that a revoked key can do nothing.
