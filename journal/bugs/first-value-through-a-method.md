# A cell's first value read a later cell through a method

- Ids: none
- Status: fixed
- Found by: a model tester, before services were released
- Test: a story in the compiler's [`sources.txt`](../../calculus/service-compiler/src/test/resources/sources.txt)

**Seen.** `cell payee: Address = current()` proved, though `current` read a cell that got its first value on the next line. So `payee` was the address of all zeros, and `on end` paid 50 tokens there.
A number would have been read as 0, and what the method assigned to such a cell would have been overwritten.

**Cause.** The compiler refused a later cell only where the first value named it.

**Fix.** A method's effects list the cells that it uses, and a call counts as a use of each.
