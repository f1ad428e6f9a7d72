# One liar's blocks run honest validators out of heap

- Ids: none
- Status: fixed in 0.9.0
- Found by: a model tester, on four real validators
- Test: [`LiarsHeapTest`](../../tools/sim/src/test/java/tollgate/sim/stories/LiarsHeapTest.java)

**How it showed.** A liar sent 8 MB of blocks, which its lane has room for. Each held 2,048 copies of a deployment of 190 bytes that named a program with 64 published names. Validators of 1 GiB exited with `OutOfMemoryError`, and the network halted.

**Cause.** A block is checked as it arrives, and kept each entry's decoded call until its cut ran or it was dropped. That call takes 20 KB. Attached programs did the same, at 36 times their bytes, and stayed decoded until their cut was certified. So did the calls of a door's own pending deployments. Every limit counts bytes.

**Fix.** [A block waits as its bytes](../packed-blocks.md), and calls are made as its cut runs. A cut that has run keeps only its programs' bytes.

| In the simulator | Sent | Held before | Held now |
|---|---|---|---|
| Calls with 64 names | 1.6 MB | 117 MB | 2.0 MB |
| Programs of wide data | 4.8 MB | 173 MB | 5.0 MB |

**Left.** The cut that is running holds all its calls. A lying leader's 2 MiB can be 11,000 of 20 KB, by arithmetic. That was not run.
