# Guardians

Replacing a key needs the present owners, so a person with one key who loses it has lost the account.

**Guardians propose, and the new owners finish after a delay.** Both steps are changes of keys whose approvers sign in another role, so they use the same check of authority, the same seats and the same record.

| Question | Choice | Why not the other |
|---|---|---|
| Is a proposal a new version of the account? | No, it lies beside the present one | Owners' changes quote the version. Guardians who proposed in every cut could then keep owners from ever revoking a key, or dismissing them |
| Who is the caller of a proposal? | The account | With a guardian as the caller, it would not be in the history that the owners follow |
| Who pays for it? | Anyone but the account | Guardians could burn its tokens as fuel |
| Does it finish by a timer? | No, by a second deployment | A timer must hold fuel and room, and could hand the account to keys that were lost meanwhile |
| When is its room paid for? | When guardians are named | A recovery must work on a full ledger |
| May guardians overrule owners? | No | It would cure theft, but make the guardians the real owners |

A cancellation in the very cut of the finish is a race, which the first in the merge's order wins.
