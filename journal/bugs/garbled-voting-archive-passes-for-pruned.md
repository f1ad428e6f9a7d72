# A voting archive whose answer a proxy garbles passes for pruned

- Ids: none
- Status: open
- Found by: a model, fixing [the same for a follower](archive-cut-short-passes-for-pruned.md)
- Test: [`InquiryTest.oneGarbledAnswerOfAVotingArchiveIsNoPruned`](../../clients/java/src/test/java/tollgate/client/InquiryTest.java) is expected to fail
- Meanwhile: give nginx `proxy_http_version 1.1` and `proxy_set_header Connection ""`

**Cause.** A validator that gives a `false-answer` is taken for a liar, and the others' `pruned` stands. It was not run on real processes.

**Failed attempt.** We counted it as one that may keep the answer. Five tests failed, since a liar who plays the archive then hid `pruned` for good, and held up readers of what the others keep.

**Left to try.** Ask it once more, and have the node frame every answer.
