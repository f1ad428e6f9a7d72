# The switch to rules 5 locks a purse that is bound to some built programs

- Ids: `machine/bound-purse-locked`
- Status: fixed
- Found by: a model developer, by reading, and then on an upgraded network of four
- Test: [`BoundPurseTest`](../../ledger/state/src/test/java/tollgate/state/BoundPurseTest.java)

**How it showed.** 50,000 tokens lay in an `--only-program` purse of a program that 0.4.0 had built. After the switch each deployment of it faulted as `no-right`, and no other program could spend the purse.

**Cause.** Rules 5 start [no program whose meaning rests on its source](source-text-decides-caller.md), and say to build it again. That gives another hash, which the purse does not accept.

**Fix.** A deployment that names a bound purse is exempt, and means what it did under rules 4. Whether a program may start is now decided at acceptance, so one that rules 4 accepted goes on too.

| Rejected | Why |
|---|---|
| Exempting only purses that had tokens at the switch | Whoever knows the address can pay in later |
| Going by the bytes alone | The source is right for what 0.3.0 built and wrong for some of 0.4.0's, and nothing tells the two apart |

**Cost.** Such a program [keeps the flaw of its bytes](old-bytes-keep-their-flaws.md), so `deploy` still wants `--allow-faults` for it.
