# `upgrade` exits with 3 after it has sent, if its answer cannot be written

- Ids: `commands/upgrade-exits-3-after-sending`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`MainTest.norIsItForACommandThatPays`](../../tools/cli/src/test/java/tollgate/cli/MainTest.java)

**Steps.** Run `tollgate upgrade` with its output on a full disk.

**Expected.** Exit 0, as documented for the other commands that send.

**Seen.** The code is posted, and the exit is 3. A script that tries again pays again, and each posting restarts the notice.

**Cause** in 0.6.0 (read, and borne out by the run). The list at tools/cli/src/main/java/tollgate/cli/Main.java:48 has `deploy`, `call`, `transfer` and `submit`, but not `upgrade`.

**Fix.** The list of names is gone. A command sends if it has the options of `Sending`.

**Cost.** None.
