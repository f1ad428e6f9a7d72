# On thin links, one burst stopped all receipts for two minutes

- Ids: `record/burst-on-thin-links`, `break-order/far-validator-gets-no-blocks`
- Status: fixed
- Found by: a model tester
- Test: [`ThinLinksTest`](../../network/consensus/src/test/java/tollgate/consensus/ThinLinksTest.java)

**How it showed.** Four real validators could each send 500 KB a second. Two doors admitted 4 MB, which takes 12 s to send to everyone. Nothing was certified for 124 s, and the links carried 135 MB.

**Cause.** Blocks were resent, and fetched again, on timers that knew nothing of whether the last copy had left. Votes waited behind the copies.

**Fix.** A question follows every 128 KiB that consensus sends to a peer. While one has gone unanswered for 500 ms, no resend of 16 KiB or more goes to that peer. After a late answer, resends wait as long again, up to 10 s.
A voter also waits longer before it asks again for many bytes of a cut that is not final. The tester's script now gives 10 s and 14 MB.

| Simulated, three placements of the doors | Sending takes | Served after, before | Now |
|---|---|---|---|
| 4 validators, 500 KB a second | 11 s | 91 to 137 s | 13 to 18 s |
| 4, 300 KB | 19 s | 268 to over 400 s | 64 to 107 s |

So thinner links still carry some copies: a voter asks one peer for what is on its way from another.

**Cost.** One question and answer for each 128 KiB, which every release understands. A peer that is over 500 ms behind in reading from us, or as far away, is not resent large blocks, and must ask for them.

**The first fix had a bug,** which another model tester found. It held replies back too. Under steady load a question is always on its way to a peer with a round trip of 700 ms, so no one ever served it a block.
Replies now always go, which costs the thin links of 500 KB nothing. `aFarValidatorUnderSteadyLoadIsSentWhatItAsksFor` shows it.

**Rejected.** The length of the link's own queue. The kernel takes megabytes before that grows.
