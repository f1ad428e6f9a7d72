# Bytes that `deploy` refuses pass by way of a file

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`AuditTest`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java)

**Seen.** A built contract passed any caller's request on to its deployer's vault. `deploy` refused it as `caller-lost`, but `deploy --out`, `sign` and `submit` passed it, and a stranger took 500 tokens. They passed a deadline in seconds too. `sign` with no key and `submit --dry-run` gave no verdict.

**Cause.** `sign` and `submit` had their own copy of `deploy`'s checks, without the imports or the arguments.

**Fix.** All three use `Audit`. `sign` with no key shows its verdict, and `submit --dry-run` refuses as `submit` does. Where the verdict depends on imports or a supply that are not known, as offline or before an import is published, they print `unchecked` and go on.
`build old.json --out new.json` also cleared such a file for TypeScript. It now looks up the imports that `--import` names. It writes a refusal if they show a flaw, or if one that is unknown could.
With no network it prints `unchecked` and clears the file, as `sign` goes on offline. We first refused there too, which broke the offline rebuild that 0.6.0 documents, and `conditions.test.ts`.
The libraries sign offline, and so rely on the imports that a program was proved or built against.

**Cost.** `submit`, and `sign` with a network, look up each import. A file whose deadline argument passes while it waits for signatures is refused, as `deploy` would refuse it then.
With a network, an earlier build whose safety depends on its imports needs `--import` to be cleared. None of the examples does.
