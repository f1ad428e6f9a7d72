# Clients failed at a handover, called honest validators liars, and never moved to the new committee

- Ids: `clients/reads-die-at-handover`, `clients/slow-link-cannot-follow-handover`, `clients/java-follow-committee-freezes`, D
- Status: fixed
- Found by: model testers, and a model reviewer by reading
- Test: [`HandoverTest`](../../clients/java/src/test/java/tollgate/client/HandoverTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

Java's reads, `events` and `receipt --wait` failed in the moment when every API is down. If no handover came within 1 s, or a false receipt had come in the last 4 s, true receipts were called false.
`followCommittee()` held up all receipts for 5 s. A running client served nothing once all founders had been replaced.

**Cause.** A read asked each validator once. Handovers were fetched from everyone, on the one thread that verifies, so the fetch had to be short and rare. The list of validators was fixed at opening.

**Fix.** A read goes back to those that were down or behind until patience runs out. A certificate that does not hold is false only once its own sender has shown no later committee, and that waits on no thread.
A roster adds the validators that each handover brings, and tries those that have left last. It asks for handovers when one is not ready, and every 10 s.

**Cost.** With no validator in reach, a read fails after 30 s and not at once.
