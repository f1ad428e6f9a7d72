# The witness reported that a minority had finalized

- Ids: N62
- Status: not a bug
- Found by: a model developer, on real validators
- Test: [`AgreementTest.neitherHalfOfAnEvenSplitFinalizes`](../../network/consensus/src/test/java/tollgate/consensus/AgreementTest.java)

In the last run on 300 validators `minority-finalizes-nothing` reported 417 of 1,089 answers. The partition had been written in the record 12 s before it began. With the window moved by those 12 s, [the same record has none](../real-machines.md#the-last-runs-of-040).
It was not run again on 300.
