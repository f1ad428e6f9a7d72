# No whole run of the tests was made on 2 cores, and a cache hides repeated work at a handover

- Ids: N69
- Status: open
- Found by: a model reviewer, by reading
- Test: none yet
- Exposed: developers on small machines
- Meanwhile: run the tests on more cores if one times out

Neither changes an answer. The tests are meant to pass on 2 cores, and no one has run them all so.

A handover builds its committees several times, and the static `BlsScheme.DECOMPRESSED` hides the cost. It was added for [the handover's pause](handover-pause.md), and gained nothing there that could be measured.
