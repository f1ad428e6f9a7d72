# A second tap on Award still pays the next load

- Ids: none
- Status: fixed
- Found by: a model, writing a test for each step of [the board's first bug](board-pays-twice.md)
- Test: [`client.test.ts`](../../network/api/src/test/browser/client.test.ts)

**Seen.** Two single clicks, 350 ms apart, made two calls.

**Cause.** The first fix ignored only what the browser counts as a double click's second half.

**Fix.** The lists' buttons also ignore a click within a second of the last that they took.

**Cost.** Two awards take over a second.
