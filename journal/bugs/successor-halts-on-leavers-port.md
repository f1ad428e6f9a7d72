# A successor that follows exits with 70 if the leaver still holds its peer port

- Ids: none
- Status: open
- Found by: a model tester
- Test: none yet

**Seen.** A key was rotated on one machine, with the same peer address. The leaver was paused at the handover, and the successor exited with 70 (2 of 2 runs).

**Cause.** `Mesh` tries the port once, and halts.
