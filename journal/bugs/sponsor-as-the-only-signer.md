# A sponsor who uses `sign --key` on a file with no other signer pays what it draws

- Ids: K28
- Status: open
- Found by: a model developer
- Test: [`SponsoringTest.norDoesTheCommand`](../../tools/cli/src/test/java/tollgate/cli/user/SponsoringTest.java)
- Meanwhile: sponsor with `sign --sponsor`, and read what `sign` shows

**Cause.** Such a file is byte for byte what an owner writes to sign offline, and both give the same command.

**Tried, and undone.** [The fix for sponsors](plain-sign-draws-on-a-sponsor.md) at first refused this too. That broke the manual's offline signing, which an earlier round's script showed, and would have taught every owner to add `--allow-draws`.
A whole fix needs the key or its purse to say that it only sponsors.
