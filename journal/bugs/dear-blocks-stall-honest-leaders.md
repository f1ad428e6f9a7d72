# One liar's dear blocks make payments wait under honest leaders

- Ids: none
- Status: fixed in 0.9.0
- Found by: a model tester, on four real validators
- Test: [`DearLanesTest`](../../tools/sim/src/test/java/tollgate/sim/stories/DearLanesTest.java)

**How it showed.** A liar that never led kept its lane full of expired deployments with 16 true P-256 signatures each. Payments waited 3 to 6 s.

**Cause.** A leader ordered 8 MiB of them ahead of every payment, which is 3.7 s of checking. And it stopped counting a cut once it had run it itself, so a quick leader ordered more than that.

**Fix.** [The pool is shared by cost](../sharing-by-cost.md), and a leader counts a cut until it is certified. In the simulator, waits grew past 5.7 s without end, and now stay under 1.1 s, or 1.5 s with 13 liars of 40. On four real validators of a busy machine, 13 of 149 payments waited over 2 s, where over 120 had.

**Left.** The liar still keeps one thread of every validator busy with its checks, and pays nothing.
