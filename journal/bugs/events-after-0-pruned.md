# `events --after 0` failed once anything had been pruned

- Ids: `clients/events-after-0-pruned`
- Status: fixed
- Found by: a model tester
- Test: [`EventsFromZeroTest`](../../tools/cli/src/test/java/tollgate/cli/user/EventsFromZeroTest.java)

The help promises "all that is kept". To a validator, the cursor `0` is the end of height 0, and what follows that is `pruned`. The command now gives the library `0.0`, which starts at the oldest height that any validator keeps.
The libraries leave a height as it is, so that no gap is silent there.
