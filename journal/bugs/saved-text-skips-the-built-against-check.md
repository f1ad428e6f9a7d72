# In TypeScript, a saved deployment can go to code that it was not built against

- Ids: none
- Status: open
- Found by: a model tester, on the unreleased 0.9.0
- Test: [`reviews.test.ts`](../../clients/typescript/test/reviews.test.ts), of the part that is fixed
- Meanwhile: give `client.relyOn` the built file before submitting a parsed deployment

**Seen.** A program whose safety depends on an import was withheld from other code. After `toText` and `parse` it was sent.

**Cause.** The code that it needs came with the built file, and the signed bytes do not carry it.

**Fixed.** A client remembers that code by the program's hash, from `relyOn` or from any submission of the program.

**Open,** with no test. A client that has never seen the built file cannot know. Its callees are still reviewed.
