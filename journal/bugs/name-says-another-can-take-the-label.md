# `name` said that another could take an ended service's label

- Ids: `name-says-another-can-take-the-label`
- Status: fixed
- Found by: a model tester
- Test: [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java)

It said so under rules 8, which keep a label for good.

**Cause.** The text was that of 0.7.0.

**Fix.** It depends on the rules of a certified checkpoint.

The tester's script looks for `rules 8` in `status`, and so cannot run on a network of rules 9. It passed under rules 8, and the test above shows the same.
