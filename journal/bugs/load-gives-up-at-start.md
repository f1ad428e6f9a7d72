# `load` fails if no validator answers in its first three seconds

- Ids: none; seen once in CI
- Status: fixed
- Found by: the test of handovers, on a busy machine
- Test: [`OpeningsTest`](../../tools/load/src/test/java/tollgate/load/drive/OpeningsTest.java)

**How it showed.** `tools/handover` failed with no message. Its load had printed no line of progress, so it had ended before its first one. Its error went to a file that was deleted.

**Cause, by reading.** The only step before that line which depends on timing asks each validator for its height, once, for 3 s. The script begins a handover at the same moment.
A second run passed, so the failure itself was not seen again.

**Fix.** If none answers, it reads as any client does, for up to 30 s. The script now prints the line that failed, and the error.

**Cost.** With the network down, `load` fails after 30 s.
