# No whole run of the tests was made on 2 cores

- Ids: N69
- Status: open
- Found by: a model reviewer, by reading
- Test: none yet
- Exposed: developers on small machines
- Meanwhile: run the tests on more cores if one times out

It changes no answer. The tests are meant to pass on 2 cores, and no one has run them all so. One try at `85343cbd` got as far as the simulator in 27 minutes. It stopped at two tests that then failed on 32 cores too.

It can have no test that is expected to fail: no failure is known, and what is missing is a run of the whole suite.

The same review found a static cache of decompressed keys, which gained nothing at [a handover](handover-pause.md). It is gone: a committee takes the keys of those who stay from the one before.
