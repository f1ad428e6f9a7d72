# Two first messages on one name might pass for one, and a pool's piece go home

- Ids: `money/two-first-messages`
- Status: not a bug
- Found by: a model tester, by reading
- Test: [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt)

The lead was about a class of guesses that [has since been replaced](pieces-go-home-unseen.md). `Baton` adds up the root's sends, so a close that takes one of two pools and retires is refused as `pool-refund`.
So it is when the second comes from a timer or a private contract, and when the close is a `for`. With one pool it proves.
