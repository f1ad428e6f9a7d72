# A service that 0.6.0 built passed, though its source is refused

- Ids: none
- Status: fixed
- Found by: a model tester, before the release of 0.7.0
- Test: [`AuditTest.aBuiltServiceIsRefusedAsItsSourceIs`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java)

**Seen.** `deploy` took the [teller](teller-pool-refunds-wrong-saver.md) as 0.6.0 had built it, and Ann lost 5,000 to Bob.

**Cause.** Only the checks on plain code can be made on bytes. A service's are the compiler's.

**Fix.** `CarriedSource` compiles again the text that a service or block carries, for the commands and the Java library. Where that cannot be done, [it still passes](service-without-source-is-not-audited.md).

**Cost.** One more compilation. An old build is refused whenever its source would be, unless `--allow-faults` is given.
