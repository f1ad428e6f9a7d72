# The commands did not show the code of an upgrade until it was too late

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`TermsTest.postedCodeCanBeReadByItsSignersAndDuringItsNotice`](../../tools/cli/src/test/java/tollgate/cli/user/TermsTest.java)

**Seen.** During the notice `tollgate name` gave only the posted program's hash, so a user could not judge whether to leave. A co-signer of the posting saw only its bytes in hexadecimal.

**Cause.** Neither was built, though the API served the program.

**Fix.** `name` shows the posted code and checks its source. `sign` gives the hash of the program that a file posts.
