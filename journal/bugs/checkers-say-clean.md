# The witness and the audit called runs clean that they had not checked

- Ids: `checkers-say-clean`
- Status: fixed
- Found by: models that measured long runs
- Test: [`AuditTest.aRefusalOnAPurseThatIsNotFollowedIsJudgedFromALaterBalance`](../../tools/load/src/test/java/tollgate/load/audit/AuditTest.java), [`GapsTest`](../../tools/witness/tests/test_progress.py)

**How it showed.** The witness printed `clean` for a run in which nearly all its load had expired, after the machine's clock jumped.
A long audit passed over refusals on purses past the 50,000 whose opening balances a record holds, and `tools/stages` still passed the run.

**Cause.** Both took "found nothing" for "clean".

**Fix.** The audit reads the closing balance of each such purse, and works back through the receipts to the refusal. Reading every purse beforehand would cost over a kilobyte of proof for each, and few are ever refused.
Its result is `clean` only if nothing was left out, and `tools/stages` goes by that. Its exit code still tells only of violations, as 0.5.0 documents.
A record whose lines differ from its plan is not clean either: a model tester had removed the slowest hundred unnoticed.
The witness is not clean if half its load went unserved, or if none was served during a fault within the limit. It ends by naming the promises that nothing tested.

**Left.** `no-overdraft` and the replay of balances still follow 50,000 purses for each process. The audit counts the debits that this leaves out.
