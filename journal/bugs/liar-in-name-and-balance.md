# One liar writes fields of `name --json`, and makes `balance` count tokens twice

- Ids: `clients6/liar-in-name-and-balance`
- Status: fixed
- Found by: a model tester
- Test: [`UserCommandsTest.noFieldOfANameIsOneValidatorsToWrite`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java), [`ReadTest.aLiarDoesNotPairWhatIsHeldWithAnOlderBalance`](../../clients/java/src/test/java/tollgate/client/ReadTest.java)

**Showed.** With one liar of four, `name --json` printed its `label`, `type` and `code`. `balance` showed "1,000 tokens, held 900 more" of a purse that never had over 1,000.

**Cause.** Both compared a part of two answers, and gave the whole of the later. The liar paired today's `held` with a true proof from before the bid.

**Fix.** `name` compares every field but the height. `holdings` gives the newest of the proofs, and if anything is held the balances must be alike. The other reads with no proof already compared all but the height and time.

**Not done.** The newest proof alone would let a liar pair `held` with a balance from after its return. To compare balances always would make every busy payee's `balance` wait for two validators at one height.
So where nothing is held, that is as of the honest witness's answer, and the balance may be a moment newer.

**Cost.** The balance of a purse that has tokens held, and changes with each cut, is asked for again until two or three validators agree, as a busy contract's state is.
That read can now fail. With two of seven validators down, and the others 5 to 2,000 ms away, a model tester saw 4 of 5 reads fail after 30 s, against none of 42 before. At 2 to 90 ms they took twice as long, and none failed.
