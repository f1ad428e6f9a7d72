# A reader from `0.0` skips what only an archive that is down has, with no error

- Ids: K14
- Status: fixed
- Found by: a model, reading the records of 0.6.0
- Test: [`HistoryTest.allThatIsKeptDoesNotBeginAfterWhatAVotingArchiveThatIsDownHas`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`network.test.ts`](../../clients/typescript/test/network.test.ts)

**Seen.** A reader from `0.0` passes over all that only an archive that is down has, with no error.

**Cause.** The reader starts from what those who answer keep. See [journal/bugs/follower-skips-what-one-keeps.md](follower-skips-what-one-keeps.md).

**Fix.** In both clients a page that goes forward waits for every validator, as the feed does. Nothing certified says who is an archive, so one that is down cannot be told from any other dead validator.

**Cost.** While any validator is down, a reader who starts below what the others keep gets `not-ready`, and not `pruned` or a later start. A TypeScript test that expected `pruned` with two of four down now expects that.

**Not changed.** `history` goes back, and says how far its search reached. If it waited too, one dead validator of 300 would keep every history from ending.
