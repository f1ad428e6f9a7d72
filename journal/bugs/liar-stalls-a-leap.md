# A lying server can hold up a leap for 18 s, and send more than was asked

- Ids: none
- Status: fixed
- Found by: a model that did not write the code, by reading. It was not reproduced
- Test: [`LeapFetchTest`](../../network/validator/src/test/java/tollgate/validator/leap/LeapFetchTest.java), [`LeapsTest.silentServersDoNotKeepANeededValidatorFromRunning`](../../tools/sim/src/test/java/tollgate/sim/stories/LeapsTest.java)

**Cause.** `LeapFetch` sets its deadline and its size from a route that it has not verified, up to 32 MiB. Meanwhile the validator runs and signs nothing, and the liar is not marked.

**Fix.** What a server claims earns it no time. It has 2 s, and each slice that comes adds a little, but never past 2 s of silence. A route that is larger than was asked for is not fetched. Verifying the route first would not have helped, since a true route can claim any size.
And a validator no longer rests once certificates have stopped and no leap has landed for 2 s: it runs cuts while it goes on fetching.

**Without the fix.** The story's network stays silent for over 5 s. `LeapFetchTest` uses the new deadline's methods, so it could not be run on the old code.
