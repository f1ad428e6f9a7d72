# A deployment was sent although its tolls could not be tried

- Ids: none
- Status: fixed
- Found by: a model tester, as a lead
- Test: [`SignedAsShownTest.aDeploymentWhoseTollsCannotBeTriedIsNotSent`](../../tools/cli/src/test/java/tollgate/cli/user/SignedAsShownTest.java)

**Cause.** `deploy` tries a deployment first if it may meet a toll that no type shows. If that dry run, or the look-up of an import, got no answer, it went on as if all were well.
The user could then pay the fuel for a send that was left out. No other tokens were at risk.

**Fix.** With no answer, nothing is sent, unless `--allow-faults` is given. Validators need agree only on the dry run's faults, so a busy contract does not stand in the way.
The check of hexadecimal had the same flaw, and [no longer uses a dry run](bare-hexadecimal.md).
