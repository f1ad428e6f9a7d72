# A validator that trails at a handover runs old cuts for a minute

- Ids: none
- Status: fixed in 0.9.0
- Found by: a model, on 300 real validators at 10,000 a second
- Test: [`LeftBehindTest.oneThatKeepsUpOnlyByLeapsLeapsToTheHandover`](../../tools/sim/src/test/java/tollgate/sim/stories/LeftBehindTest.java)

**How it showed.** A slow validator ran old cuts, two a second, for 52 s after it knew that the epoch had ended.

**Cause.** Its peers forgot their landings at the handover, and their links dropped its requests. It also heard of the end late: it asked only after 2 s without a cut, which a slow one never has, or when its links closed after 10 s. Until then its door admitted what no cut could take.

**Fix.** It asks once over a third have said farewell. Peers keep the old epoch's landings, with one just before the last cut, and it fetches from their APIs. [The journal](../a-handover-under-load.md) has the options.
