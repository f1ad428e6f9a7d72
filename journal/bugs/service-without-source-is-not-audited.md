# A built service is not checked if its source cannot be compiled again

- Ids: none
- Status: open
- Found by: us, while fixing the audit of built services
- Test: [`AuditTest.soIsOneThatCarriesNoSource`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java)

**Seen.** `deploy` takes the [teller that 0.6.0 built](built-service-is-not-audited.md) if it carries no source. By the code, so it does if the text is false or does not parse, or needs names that only a `from` file gave to an imported service. In a program that imports a service, no error of names or types counts.

**Cause.** The checks on services are made while their text is compiled.

**Fix.** None yet. They would have to be made on compiled terms.

**Cost.** Build services again from their sources with this release.
