# A reader from `0.0` skips what only an archive that is down has, with no error

- Ids: K14
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: [`HistoryTest.allThatIsKeptDoesNotBeginAfterWhatAVotingArchiveThatIsDownHas`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java) is expected to fail

**Seen.** A reader from `0.0` passes over all that only an archive that is down has, with no error.

**Cause.** The reader starts from what those who answer keep. See [journal/bugs/follower-skips-what-one-keeps.md](follower-skips-what-one-keeps.md).

**Left.** An archive that the client names as a follower is [now awaited](follower-archive-not-ready-is-skipped.md). A voting one that it does not name is still passed over.
