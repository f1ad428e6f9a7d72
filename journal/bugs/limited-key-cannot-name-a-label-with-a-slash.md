# A limited key could not be given a method of `lot/7`

- Ids: `limited-key-cannot-name-a-label-with-a-slash`
- Status: fixed
- Found by: a model tester
- Test: [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java)

`--method dev:0/lot/7/bid` looked for a file `dev:0/lot`.

**Cause.** Methods gave extra slashes to the publisher, and assets gave them to the label.

**Fix.** `MemberName` parses both. The publisher takes only the slashes of folders that exist, and may have `@ID`.
