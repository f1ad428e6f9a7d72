# Bytes that `deploy` refuses pass by way of a file

- Ids: none
- Status: open
- Found by: a model tester
- Test: [`AuditTest.aBuiltFileIsCheckedForTypeScriptWithItsImports`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java) is expected to fail
- Exposed: TypeScript programs that deploy a file with imports, which another release or person built
- Meanwhile: try the file with `tollgate deploy --dry-run` first

**Seen.** A built contract passed any caller's request on to its deployer's vault. `deploy` refused it as `caller-lost`, but `deploy --out`, `sign` and `submit` passed it, and a stranger took 500 tokens. They passed a deadline in seconds too. `sign` with no key and `submit --dry-run` gave no verdict.

**Cause.** `sign` and `submit` had their own copy of `deploy`'s checks, without the imports or the arguments.

**Fix.** All three use `Audit`. `sign` with no key shows its verdict, and `submit --dry-run` refuses as `submit` does. Where the verdict depends on imports or a supply that are not known, as offline or before an import is published, they print `unchecked` and go on. The other tests of `AuditTest` cover this.

**Cost.** `submit`, and `sign` with a network, look up each import. A file whose deadline argument passes while it waits for signatures is refused, as `deploy` would refuse it then.

**What remains.** `build old.json --out new.json` checks a file for TypeScript without its imports (`Inspection.clearance`), and so writes no refusal for this one.
