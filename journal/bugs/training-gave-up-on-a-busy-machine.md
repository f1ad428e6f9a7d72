# The training failed on a busy machine, and a whole run of the tests with it

- Ids: none
- Status: fixed
- Found by: CI, on a commit that had passed the same run 20 minutes before
- Test: none

**Seen.** The training's `devnet up` failed, while ten parts of the tests each took the whole machine for their own. Two lines of the validator's log, usually 0.2 s apart, were 3.3 s apart.

**Cause.** Not certain, since the launcher showed only the last three lines, which left out the error. The likely one is the wait of 60 s for the network. A validator that ended or hung without a word would look the same, but 50 such starts, two at a time on six busy cores, all served within 60 s.

**Fix.** The training waits 15 minutes, for the start and for the record that a validator writes as it exits, and shows its error whole. In the tests, whatever only computes now yields the cores to whatever runs on the real clock.
