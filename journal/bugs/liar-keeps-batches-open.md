# One validator fills a TypeScript backend's memory, by never ending its answers

- Ids: `clients/liar-keeps-batches-open`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`bounds.test.ts`](../../clients/typescript/test/bounds.test.ts)

**Steps.** A proxy in front of validator 0 passes on each batch's true receipt. Then it begins one more frame, sends 16 MiB of it, and adds a byte every 5 s. A backend makes 60 payments, and is then idle for 45 s.

**Expected.** A request is dropped once all its deployments are answered, or after some time.

**Seen.** 961 MiB of buffers and 60 open connections, after garbage collection. Each payment adds 16 MiB, and could add 32. The liar's receipts are true and prompt, so it is never avoided, and nothing bounds the growth.

**Cause** in 0.6.0 (read, and it fits). `clients/typescript/src/batch.ts:87` aborts the request only when the last open parcel is abandoned. If that parcel is answered (`:107`), nothing ever does, and the request has no time limit. `framesOf` (`:120`) gathers up to 32 MiB for each request, outside the peer's room for large answers. A follower could do the same. Java has a limit of 20 s and 48 MiB.

**Fix.** A batch is dropped half a second after its last answer, and after 20 s in any case. A frame past 256 KiB takes one of its validator's two places for large answers.

**Cost.** None. To hang up at the last answer would have cost honest validators their connections.
