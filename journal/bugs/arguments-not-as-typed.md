# The command signed other arguments than were typed

- Ids: `commands/date-as-subtraction`, `commands/commas-split-amounts`, `commands/repeats-dropped`, `commands/java-surrogate`, `clients/arguments-rewritten`
- Status: fixed
- Found by: a model tester
- Test: [`LiteralsTest`](../../calculus/prover/src/test/java/tollgate/prover/LiteralsTest.java), [`SignedAsShownTest`](../../tools/cli/src/test/java/tollgate/cli/user/SignedAsShownTest.java), [`OneValidatorsWordTest.halfASurrogatePairIsNotSigned`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`network.test.ts`](../../clients/typescript/test/network.test.ts)

`2028-03-01` was signed as 2024, `[2,050, 1,000]` as four numbers, and a payee who was twice in a map was paid once. A `tg1…` inside a URI was rewritten, Latin-1 became U+FFFD,
`--arg-file` dropped trailing blanks, a file named like an address was paid in its place, and Java signed `?` for half of a surrogate pair.

**Cause.** An argument went through the parser of programs and constant folding, after a regular expression had rewritten its addresses. The rest were lenient defaults: picocli's maps, `Data.MapOf` and `String.getBytes`.

**Fix.** `Literals` is a reader of its own, which knows only literals and works nothing out. Checking the parser's tree could not do it: brackets, padding and the spaces round a comma are gone by then.
A comma between digits is refused if three digits follow, or if other commas of that collection have a space. `Main` refuses a name that is twice in any option that takes pairs, and U+FFFD.
TypeScript refuses repeats in a set or map. `Draft` checks text, since `Encoder` is part of what a cut computes.

**Cost.** `[100,200]` needs a space, and sums must be worked out first. `[12,50]` is still two numbers, as `[1,2]` must be. A Java caller's `Data.MapOf` still keeps the last of equal keys: that is the language's map, and `Draft` sees only the result.

**What failed.** Picocli's `stringValues` lists a pair's name and value apart, so the first check refused two arguments with equal values.
