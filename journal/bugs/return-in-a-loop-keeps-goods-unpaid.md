# A `return` in a loop kept what earlier turns did, and refunded the payment

- Ids: `return-in-a-loop-keeps-goods-unpaid`, `sound-sources-refused`
- Status: fixed
- Found by: a model tester
- Test: [`MovesTest.aCallersPaymentIsJudgedOnEachPathAndTurn`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java)

**Seen.** A buyer asked for the seats 1, 2, 3 and 1, and got three for nothing. So did one who paid too little to `sold.put(...); pay.split(200) else return`. Two sound sources were refused: one had changed state only in another branch, and one put `self()` in signed data by way of a `let`.

**Cause.** Whether a call had done anything followed the order of the text. Any `self()` in a variable made every payment suspect.

**Fix.** That fact now belongs to the path. A `return` in a loop is judged again with what a turn leaves, and one in a split's `else` counts as skipping that split. A local that only `toByteArray` reads passes no address on.

**Cost.** Such a `return` needs a `refund` before it.

**What failed.** [Three other forms](return-still-keeps-goods-unpaid.md) still passed, and their fix replaced this one.
