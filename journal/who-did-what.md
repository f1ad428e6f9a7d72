# Who did what

**Problem.** A model tester had a sponsored driver make three calls. No receipt named the driver, the method or the arguments, and the driver's history was empty.

**Choice.** A receipt's id is already the hash of the intent, which holds the signers, purses, pins, arguments and the program's hash. So the node serves the intent and the program, and any receipt proves them, even one of 0.7.0.

| Option | Why not |
|---|---|
| Copy the fields into each receipt | About 200 bytes each, or 14 GB an hour at 20,000 a second, and a third version of receipts, which no older client reads |
| A file of intents beside history | The kept cuts have the same bytes already |
| An index of delayed deployments | Only they lie below their first receipt's cut. An index needs a new file, and would not cover cuts that are already stored. A search downwards needs neither, and an import is awaited for only 30 s. Its cost falls on the reader, one cut to an errand |

**The history.** Topics come from a receipt's bytes, so a signer must be named in them. Under rules 8 each signer and purse that a first receipt does not name gets a credit of 0. That costs 33 bytes each, and nothing for those who pay for themselves. A receipt that only says "queued" names no one, since the one that follows does.

**Measured** once on an archive, with cuts of 670: 200 neighbouring ids took 44 ms, and 200 from all of its 112 cuts took 253.

**The method.** A block can name its parameters as a method does, and pass it other values. So a `call` is reported only if the program is, byte for byte, the block that the clients build for that method.

## References

A field in the intent would need new rules, and a new receipt to show it. So a reference is an event, `("reference", asset, amount, text)`, from a standard block. Payments without one do not grow.

Any code can emit that. The first rule was only that the amounts fit the payee's `payment` items. It fails: a stranger's block can set off a service's payout of someone else's money, and claim it for the stranger's own invoice. So a deployment's own code speaks only for money that it drew, and only then is a reference called the payer's. A service's is shown with its id. Each emitter's amounts are added up apart, so that a forger cannot push an honest reference over the total and hide it.
