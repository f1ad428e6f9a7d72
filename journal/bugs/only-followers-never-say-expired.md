# Through followers alone, `submit` never ends with `expired`

- Ids: `commands/K26-only-followers-never-say-expired`, K26
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`FollowersTest`](../../clients/java/src/test/java/tollgate/client/FollowersTest.java), [`testimony.test.ts`](../../clients/typescript/test/testimony.test.ts)

**Steps.** Let a signed transfer's window close. Submit it with `--follower URL --only-followers`, which is to "trust them for the rest".

**Expected.** `expired`.

**Seen.** `no-receipt`, "it may yet run", after the whole timeout. The sender never learns that it may pay again.

**Cause** in 0.6.0 (read). clients/java/src/main/java/tollgate/client/Delivery.java:258 wants validators to bear the word out, and none may be asked.

**Fix.** When a follower says `expired`, the client proves it: it reads every cut from before the window to past it, and finds no receipt of the id. Taking the follower's word would have been shorter, but would let it make a sender pay twice.

**Cost.** All the network's receipts of the window are read. If they are pruned, or too many for the client's patience, the fate stays unknown.
