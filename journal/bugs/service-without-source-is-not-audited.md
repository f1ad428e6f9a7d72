# A built service is not checked if its source cannot be compiled again

- Ids: none
- Status: fixed
- Found by: us, while fixing the audit of built services
- Test: [`AuditTest.soIsOneWhoseSourceIsMissingOrAnothers`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java)

**Seen.** `deploy` takes the [teller that 0.6.0 built](built-service-is-not-audited.md) if it carries no source. By the code, so it does if the text is false or does not parse, or needs names that only a `from` file gave to an imported service. In a program that imports a service, no error of names or types counts.

**Cause.** The checks on services are made while their text is compiled.

**Fix.** A service passes only with a text that passes the checks and compiles to its very bytes. Otherwise it is refused as `unchecked-code`. An imported service that is not at hand is taken to have the methods that the bytes declare, which the merge holds it to. See [a failed check stops the sending](../checks-stop-the-sending.md).

**Cost.** Build services again from their sources with this release.
