# One bad bit makes an archive delete the rest of its newest file of cuts

- Ids: `followers/one-bad-bit-deletes-later-cuts`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`LastCopyTest.aLostLengthCostsOnlyItsOwnCuts`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java)

**Steps.** Run an archive under load until the validator has pruned the first cuts. Stop it with SIGTERM. Flip one bit in the length of a chunk of `feed-v1-….open`. Start it.

**Expected.** The damaged chunk is a gap. The whole ones are kept, at least in a `damaged-feed-…` file.

**Seen.** The file is truncated at the damage, and deleted if that is its start. Twelve whole chunks were destroyed, with no copy, and cuts 1 to 772 were gone for good.

SIGTERM never seals this file, and it holds up to 32 MiB or 512 chunks: over an hour at a low rate. Chunks are then a few KiB, so a bad sector is likely to hit a length.

**Cause** in 0.6.0 (by reading). network/validator/src/main/java/tollgate/validator/feed/CutFile.java:83–92. `salvage` looks for later chunks by following the damaged length, finds none, and takes megabytes for a torn tail. history/Volume.java:82 refuses to cut off more than `UNSYNCED_BYTES_MAX`; this has no such limit.

journal/bugs/damaged-cuts-only-logged.md, marked fixed, says that a bad length "still hides what follows it", and that "cutting the file in place was not built". Here it is cut.

**Fix.** Damage to a file of cuts no longer takes what follows it.

**Cost.** A damaged file is searched for frames, and stays on disk while any of it is unaccounted for. Cuts whose place in it is unsure are taken only if a certificate vouches for them. That was not timed.
