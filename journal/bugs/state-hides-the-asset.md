# `state` did not say which asset a stack holds

- Ids: none
- Status: fixed
- Found by: a model tester, in [ten contracts](../ten-contracts.md)
- Test: [`ManualTest`](../../tools/cli/src/test/java/tollgate/cli/user/ManualTest.java)

**Seen.** A letter of credit's cover was shown as `6000 of its asset`. Anyone can issue an asset, and a service may hold several, so that told an exporter nothing.

**Cause.** A stack was shown by its type, which only points to one of the service's arguments.

**Fix.** Cells and rows give the asset's full name, by way of the service's terms.
