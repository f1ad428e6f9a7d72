# Nothing bounds the time until a wiped validator is ready

- Ids: N26
- Status: open
- Found by: a model developer, on real validators
- Test: none yet
- Exposed: operators who replace disks one after another
- Meanwhile: wait for `ready` before the next disk

**How it shows.** With 30 to 40 minutes of history it took 191 to 256 s, so the witness's default run gave up in round 18 of 21. The validator votes and serves new deployments meanwhile.

**Cause.** `Backfill` has one batch of about 440 KiB under way, and asks for the next only when that is stored. At the peak that is about 90 heights a second.

**Next.** Ask for the next batch before storing the last, and serve larger ones. The time will still grow with the history. No bound is promised, so there is none for a test to hold.
