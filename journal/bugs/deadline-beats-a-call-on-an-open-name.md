# A deadline beat a timely call that came by an open name

- Ids: none
- Status: fixed
- Found by: a model tester, trying other inputs of [a fixed kind](deadline-beats-a-timely-call.md)
- Test: [`LateOpenCallsTest`](../../ledger/state/src/test/java/tollgate/state/LateOpenCallsTest.java)

**Seen.** A call that counted down 3,000 turns and then sent on `@"confirm"` was accepted 5 s before the deadline. The deadline fired first, and the receipt said `executed`.

**Cause.** The merge refused a call that could outlast its first slice only if an *import* led to deadlines.

**Fix (rules 8).** The same refusal covers the other ways out of a program. `Outlets` reads them off the bytes, so it holds for what older releases built.

| After more than a slice of its own work, it may send on | It is refused |
|---|---|
| A literal open name | If a program that listens there has deadlines, or passes calls on towards one. `OpenWays` follows such listeners, within the ration that the merge has for open names |
| A name that it computes, looks up, or is told by an import | Always, since only running it would show who listens |
| An import that itself sends on any of these | Always, as for an import that is upgradable |

A contract with a dear name that passes calls on to such a literal name is refused at its start, as one is that passes them to an import.

| Option | Verdict |
|---|---|
| Let such a run hold every timer for 10 s | One endless loop every 10 s would make all timers late, and a later call would still beat it |
| Refuse every long run that sends on an open name | It needs no search, but refuses `contract @"loop"` and a sum that is sent to `@"result"`, which meet no deadline |
| Refuse every long run that sends on a computed name | Built. It refused about 20 cases of the ledger's own tests, which fill a table with `@i!(x)`. So a bare counter is left out, and so are names of a form that the program listens on itself |

**What failed.** A model tester got five programs past the first version. It passed a name that *may* be the program's own, such as a helper's parameter that is once a new name and once an argument, and every computed name once the program listened on any. Now one that may be an argument or a literal counts, and forms must agree in all their literals.

**Cost.** A long loop that sends on computed names for others, such as `@("job", i)`, must be split among deployments. A stranger who listens on an open name, with a deadline, can have long calls on it refused, at no charge. That stranger could as well take their messages.

**Left.** [What the merge cannot know](deadline-beats-endless-call.md): work in another contract, a listener that comes after the call was accepted, and those two kinds of computed name.
