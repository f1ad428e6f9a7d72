# A caller could give a call's arguments false names

- Ids: none
- Status: fixed
- Found by: a model tester, while trying to forge a receipt's arguments
- Test: [`TrailTest.aStandardCallThatMisnamesItsArgumentsNeverRuns`](../../tools/cli/src/test/java/tollgate/cli/user/TrailTest.java)

**Seen.** A driver built the standard block for `deliver(load, pallets, damaged)` with the last two names swapped. It ran, and `verify` showed `pallets = 20` and `damaged = 0`. The service had been given 0 pallets and 20 damaged.

**Cause.** The names come from the signature that the caller's block assumes. Arguments pass by place, and the merge compared only their shapes.

**Fix.** Under rules 8 the merge refuses, as `type-conflict`, a standard call whose names are not the method's. Other programs may still name them as they like, so that stored ones run, and no `method` is shown for those.
To check the names offline would need the service's program and each upgrade, with proofs. So in a refusal, or a receipt of earlier rules, only an argument's place is sure.
The command, the explorer and TypeScript's `client.particulars` therefore give no names there. `verify` lists those of a file that 0.8.0 saved as not covered.
Three places could see no rules, and still gave the signer's names. Now `/v1/intents` calls them `claimedName`, and TypeScript gives them only for a receipt with its proof, which `verifyParticulars` takes in place of the id.
