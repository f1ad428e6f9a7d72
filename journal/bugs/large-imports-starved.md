# A call with over 768 KiB of imports is never judged beside other traffic

- Ids: `core/large-imports-starved`
- Status: fixed
- Found by: a model tester
- Test: [`IntakeTest.aCallWhoseImportsOutweighACutStillRunsBesideOthers`](../../ledger/state/src/test/java/tollgate/state/IntakeTest.java)

**How it showed.** A call of 14 contracts of 58 KB ran on an idle network, and never beside 400 payments a second.

**Cause.** A cut leaves out each entry whose programs do not fit its intake, unless it is the only entry.

**Fix.** From rules 5, the cut's hash draws one such entry in about every fourth cut, on top of the rest. The lane keeps proposing it. Under rules 4 it waits for a cut of its own.

**Cost.** Such a call waits for about four tries. The cut that takes it may load up to 2 MiB more of programs, as a cut that held it alone always could.

**Rejected.** Every fourth height. The lane tries at a steady interval, which could miss them all.

**What failed.** The test first padded its programs with a comment, which the prover leaves out, and so passed without the fix.
