# One validator's large answers could fill a TypeScript process

- Ids: none
- Status: fixed
- Found by: a model developer, by reading
- Test: [`work.test.ts`](../../clients/typescript/test/work.test.ts), "only a few of one validator's large answers are held at a time"

**How it showed.** With a mock validator, ten polls each took in a whole large answer while none had been checked. An answer may have 32 MiB and 256 followers may ask at once, which by arithmetic is 8 GiB.

**Cause.** Each answer had a limit, and their sum had none.

**Fix.** Only two answers of one validator grow past 256 KiB at a time. A page keeps its room until it has been checked. The others are not read meanwhile, and that wait counts against the validator, so the read goes to another.

**Cost.** One validator's large pages come two at a time.
