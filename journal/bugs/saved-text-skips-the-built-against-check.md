# In TypeScript, a saved deployment lost the grounds on which it may be sent

- Ids: none
- Status: fixed
- Found by: a model tester, on the unreleased 0.9.0
- Test: [`reviews.test.ts`](../../clients/typescript/test/reviews.test.ts)

**Seen.** A program whose safety depends on an import was withheld from other code. After `toText` and `parse` it was sent. The other way round, a sender that restarted had lost the review and `allowFaults`, and was withheld until the window ended, for up to 30 days.

**Cause.** All three came with the built file or the call, and the signed bytes do not carry them.

**Fix.** The text carries them. Anyone can write a text, so what it claims counts for that one deployment, and once a signature is added only its restriction is kept. Whoever holds all the signatures could send the bytes anyway.

**Limits.** `toBytes` is the form for the wire, and carries none of it. The command drops it, and checks the real imports itself.
