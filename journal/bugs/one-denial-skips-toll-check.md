# One validator's `unknown` skips the trial of a deployment's tolls

- Ids: `apps/lead-toll-probe`
- Status: fixed
- Found by: a model tester, by reading
- Test: [`TollsTest.oneValidatorsDenialDoesNotPassForATrial`](../../tools/cli/src/test/java/tollgate/cli/user/TollsTest.java)

**How it showed.** One validator answered a dry run with `unknown`, and the others were busy. `tollgate deploy` went on to send the deployment untried.

**Cause.** `TollProbe` took a denial to mean that the network would refuse the deployment anyway. A read could end as `unknown` on one validator's word.

**Fix.** There a denial is an answer like any other, which as many validators must bear out. Any failure of the read stops the command.
