# A lying server can hold up a leap for 18 s, and send more than was asked

- Ids: none
- Status: open
- Found by: a model that did not write the code, by reading. It was not reproduced
- Test: none

**Cause.** `LeapFetch` sets its deadline and its size from a route that it has not verified, up to 32 MiB. Meanwhile the validator runs and signs nothing, and the liar is not marked.

**Proposed fix.** Verify the route first, refuse more than was asked, and time out each slice.
