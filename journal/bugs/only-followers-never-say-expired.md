# Through followers alone, `submit` never ends with `expired`

- Ids: `commands/K26-only-followers-never-say-expired`, K26
- Status: open
- Found by: a model tester, on 0.6.0
- Test: none yet

**Steps.** Let a signed transfer's window close. Submit it with `--follower URL --only-followers`, which is to "trust them for the rest".

**Expected.** `expired`.

**Seen.** `no-receipt`, "it may yet run", after the whole timeout. The sender never learns that it may pay again.

**Cause** in 0.6.0 (read). clients/java/src/main/java/tollgate/client/Delivery.java:258 wants validators to bear the word out, and none may be asked.
