# A run of CI printed seven failures that no record explains

- Ids: K53
- Status: fixed
- Found by: a model, reading the records of 0.6.0
- Test: `./tollgate test replay4 replay5 replay6`, through [`tools/record-tapes`](../../tools/record-tapes)

**Seen.** [One run of CI](training-network-did-not-start.md) printed seven failures, in `DriftTest` (other hashes), `SaversTest`, `RandomProgramsTest`, `SmallHeapTest` and `LimitsTest`. They were an old release's tests under the tape recorder, which ignored failures. No record explained them, and 0273de42 hid that output.

**Cause.** The recorder itself, in three ways. They repeat on 0.5.0 and 0.6.0. None of 0.4.0's tests fails.

| Tests | Why they failed | How that is known |
|---|---|---|
| `DriftTest`, two | A tape [uses every import before the cut](../quick-tests.md#tapes-of-rules-5), which then does not count its load. Under this test's tight budget the cut gets further | The hashes of rules 4 are the same, and those of rules 5 and 6 differ from the second cut on. Without that one line of `Tape`, all of 0.6.0's `DriftTest` passes under the recorder |
| `SaversTest`, two | Each wants some of its generated programs to prove. The recorder runs 4 seeds for 200, and none does | Both fail at that count: 0 is not over 0 |
| `LimitsTest`, `RandomProgramsTest`, `SmallHeapTest` | They start another JVM, which is not told the tapes' folder | It dies of a `NullPointerException` in `Tape`'s constructor. Given a folder, the first two pass. The third was not tried so |

The other hashes show no drift between validators. A ledger begins the machine's cut before it looks up any import (`CutRun`), and only the tests' `World` looks them up sooner.

**Fix.** The recorder skips the tests that run in another JVM, which recorded nothing. It names the six that may fail. Any other failure fails it, and it prints the release's whole log.

**What it had hidden.** The first strict run on 0.6.0 showed two more, both of `RandomHistoriesTest`, and not the recorder's doing: the ledger [outgrows its capacity](growth-past-capacity.md).

**Wrong guess.** `DriftTest` seemed at first to be one more child JVM. But that test was skipped already.

**Cost.** A test of a release that fails now and then can now fail a run.
