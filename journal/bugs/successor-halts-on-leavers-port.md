# A successor that follows exits with 70 if the leaver still holds its peer port

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`MeshTest.aSuccessorTakesItsPortOnceTheLeaverLetsGo`](../../network/node/src/test/java/tollgate/node/link/MeshTest.java)

**Seen.** A key was rotated on one machine, with the same peer address. The leaver was paused at the handover, and the successor exited with 70 (2 of 2 runs).

**Cause.** `Mesh` tries the port once, and halts.

**Fix.** At a handover it warns, and tries the port twice a second. Meanwhile it dials its peers. A start still refuses a port that is taken.

**Cost.** None.
