# In German, French or Spanish a closed pipe counts as a lost answer

- Ids: `break-clients7/closed-pipe-exits-3`
- Status: fixed
- Found by: a model tester, who tried to break [the fix for lost answers](three-small-falsehoods.md)
- Test: `test_release` in [`tools/test`](../../tools/test), where the C library's German messages are installed

**How it showed.** With `LANGUAGE=de`, `tollgate history | head` printed an error and exited with 3.

**Cause.** Java tells a closed pipe from a full disk only in the system's words, and `LANGUAGE` outranks the locale that the launcher sets.

**Fix.** The launcher unsets it.
