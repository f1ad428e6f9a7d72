# `submit` paid, and then exited with an error

- Ids: `submit-fails-after-paying`
- Status: fixed
- Found by: a model tester
- Test: [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java)

A file that named its program by hash ran, and `submit` then printed `malformed`. It had skipped its checks too.

**Cause.** The program was read after the receipt had come.

**Fix.** It is fetched by its hash, described and checked before sending. Neither removing the kept file nor naming a fault's service can fail a command that has a receipt.
