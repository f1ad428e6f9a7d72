# A sponsor who uses `sign --key` on a file with no other signer pays what it draws

- Ids: K28
- Status: fixed
- Found by: a model developer
- Test: [`SponsoringTest.norDoesTheCommand`](../../tools/cli/src/test/java/tollgate/cli/user/SponsoringTest.java)

**Cause.** Such a file is byte for byte what an owner writes to sign offline, and both gave the same command. So [the fix for sponsors](plain-sign-draws-on-a-sponsor.md) made an exception for it.

**Fix.** The exception is gone, as in both libraries. `sign --key` refuses a file that would make the key the caller, and says to add `--allow-draws`. A key that has already signed may sign again, which gives nothing more.

**Wrong guesses.** A first refusal was undone because an earlier round's script failed. One such script, `replace-drops-owner`, only signs again what its key has signed, and now passes.
We also thought that a key must say that it only sponsors. That would have left every existing sponsor exposed.

**Cost.** An owner who signs offline must add `--allow-draws`. One who also sponsors, and adds it by habit, should use `--sponsor` for others' files.
