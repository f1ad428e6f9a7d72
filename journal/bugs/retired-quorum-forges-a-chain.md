# A retired quorum could certify a later height

- Ids: none
- Status: fixed
- Found by: a model tester, by reading
- Test: [`HandoverTest.aRetiredQuorumCertifiesNoLaterHeightByWayOfAnEarlierOne`](../../clients/java/src/test/java/tollgate/client/HandoverTest.java), [`committee.test.ts`](../../clients/typescript/test/committee.test.ts)

**Cause.** A proof may be a chain of checkpoints, of which the last has the votes. Its height chooses the committee, and only the hashes of the chain were checked. So the keys of a retired quorum could sign a checkpoint
of their own epoch whose parent claims today's height and time, with any balance in it. Retired keys are to be destroyed, but a client that knows of the handover should not depend on that.

**Fix.** Each checkpoint of a chain must be one above its parent, in Java and in TypeScript.
