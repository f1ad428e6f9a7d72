# A flood of valid, dear deployments slows honest users

- Ids: N37
- Status: open
- Found by: a model developer, on real validators
- Test: none yet
- Exposed: open networks under a paid flood
- Meanwhile: limit connections for each source in front of the API, and keep CPU to spare

**How it showed.** A flood of large programs and long runs gave honest users a p99 of 3.7 s. On 300 validators spikes remained, and the last change to admission was never measured there.

**Cause.** Each new key and each new connection gets one deployment in before it can be judged, paid floods from many keys look like load, and a lying lane's valid waste is bounded only by its turn.

It was not worked on for this release. The simulator's `FloodTest` bounds what a flood gets in, but charges no more time for a dear cut than for a cheap one, so it does not show the waits.
