# Two large programs fill a contract's list of names

- Ids: `programs/known-N15-large-programs-fill-a-list`, N15
- Status: fixed
- Found by: a model tester
- Test: [`LimitsTest.aListHoldsTheNamesOfAnyProgramsAndACallLoadsFewOfThem`](../../calculus/machine/src/test/java/tollgate/machine/LimitsTest.java)

**How it showed.** Two callers with programs of 64 KB left their names in one list. The third caller faulted with `size-limit`.

**Cause.** Reading a term loaded the programs whose names it held, so a term could hold only 128 KiB of them.

**Fix.** A name keeps the index of its type, and [its program is loaded when it is used](../programs-on-demand.md). Under rules 5 the limit counts only quotes' programs, which are needed to weigh them.
Reading a page still counts its first 192 KiB of programs at once, so a call that fitted a slice still does.

**Cost.** One activation can send on the names of at least 256 KiB of programs, and faults past that: use a loop. Filing a name no longer counts the programs in its owner's page.
A list is still one value of at most 64 KiB, which strangers can fill if anyone may add to it.

**Wrong guess.** That it needed a new stored form.
