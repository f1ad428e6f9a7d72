# A follower's archive that is killed behind nginx ends the feed as `pruned`

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`inquiries.txt`](../../vectors/inquiries.txt), which both clients run

**Seen.** The archive was killed in a large answer, and nginx passed the part on as whole. Both feeds ended as `pruned`. With a relay's maintenance page, a stream from `0.0` once skipped its receipts.

**Cause.** That is a `false-answer`, and the clients no longer counted its sender as one that may keep the answer.

**Fix.** A named follower still counts, so the read ends as `not-ready`, and a feed asks again. The node is unchanged: without keep-alive its large answers have no length. [An archive that votes](garbled-voting-archive-passes-for-pruned.md) is a bug of its own.

**Cost.** A named follower that always lies holds off `pruned`, as one that is down does.

**Not rerun.** The script of the find stopped twice in its set-up, since the validators had not pruned. So only the table shows the fix.
