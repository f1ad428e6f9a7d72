# Calling a method by name

**Problem.** To call one method, a user had to write an `atomic` block and prove it. The TypeScript client has no prover, so it also needed a built file for each method.

**Choice.** Each client builds the block from the method's signature. Only this was built, so the other options have no figures.

| Set aside | Why |
|---|---|
| A validator builds the block | The client would sign code that it cannot read |
| A new kind of deployment that names a method | A second path through the merge, receipts and signing |
| Generating source and compiling it | Only Java could, and positions in the source are in the bytes |
| TypeScript finds the signature in the service's code | It would have to skip every kind of term, so each new one would break released clients |

Java reads the signature from the checked code, and the kernel prices the block. TypeScript takes the encoded signature once over a third of the committee give the same one, which is the trust that the pin needs anyway.
It repeats the prices of the few terms that it writes, and `vectors/calls.txt` fails if those drift. The merge refuses a block whose signature the service does not allow.

A stack in the result is counted, so the output shows what came back. The block has no source and does not name its service, so all lots of one auction share one program.
