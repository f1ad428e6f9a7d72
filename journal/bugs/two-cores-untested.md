# No whole run of the tests had been made on 2 cores

- Ids: N69
- Status: fixed
- Found by: a model reviewer, by reading
- Test: `taskset -c 0,1 .ci/run`

It changed no answer. Two earlier tries stopped at tests that then failed on 32 cores too.

At `640eaeca` every part passed in a fresh clone that was pinned to 2 cores of a busy machine. It took 78 minutes, of which the Java tests took over half.

The same review found a static cache of decompressed keys, which gained nothing at [a handover](handover-pause.md). It is gone: a committee takes the keys of those who stay from the one before.
