# Renewing a limited key stopped its bot

- Ids: `renewing-a-limited-key-stops-the-bot`
- Status: fixed
- Found by: a model tester
- Test: [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java)

After `account allow` again, every payment from the bot's file ended with `no-receipt`.

**Cause.** A renewal gives a new serial, and the command signed with the file's.

**Fix.** With a validator in reach, an account file's keys are matched with the proved record. That takes one more read for each account file.
