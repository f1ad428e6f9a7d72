# Some nodes of a program cost no ticks, or far too few, so one run makes everyone wait

- Ids: `proofs/empty-new-is-free`, `proofs/overweight-quote-undercharged`
- Status: fixed
- Found by: a model tester
- Test: [`TicksTest`](../../calculus/machine/src/test/java/tollgate/machine/TicksTest.java)

**How it showed.** A loop of `new`s of no names, or of quotes that fault as too heavy, held other users up for 10 to 18 s.

**Cause.** A `new` was charged by its names. A quote copied the parts of each `*x` first, and paid for them at its end, which a fault never reached.

**Fix.** A quote now copies nothing until it has paid, and an empty `new` hashes nothing. Neither changes a result.
Under rules 5 `Extras` charges for an empty `new`, and for the others that the tester measured at 46 to 125 ns a tick: the shapes of return channels, the terms of a funding slot's need, `signers()` and `register`.

**Cost.** A few ticks for those nodes. Tokens and deposits are unchanged.

**Left as it is.** The deposit's estimate skips the expression for a timer's time. A dearer deposit would refuse deployments that are already signed, and a run that outgrows its deposit is lent room as any other.
