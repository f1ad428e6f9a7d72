# A co-signer of a call was not told that its service is upgradable

- Ids: `co-signer-not-told-of-upgrades`
- Status: fixed
- Found by: a model developer, by reading
- Test: [`BooksTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/BooksTest.java)

`call` told its own user, but `sign` read only the file, whose bytes do not say. Its silence looked like a service that cannot change.

**Fix.** `sign` takes a network, and asks it about each service that the call reaches and each asset that it names. With no network it prints a row `unchecked`.

| Not chosen | Why |
|---|---|
| Writing the facts into the file | Its writer is the one party whom a co-signer cannot trust |
| A flag in the calling block, which the merge checks | It would change every call's bytes, and still not name the admin, who can change, or the services behind the first |
