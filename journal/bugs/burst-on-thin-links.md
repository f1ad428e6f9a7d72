# On thin links, one burst stopped all receipts for two minutes

- Ids: `record/burst-on-thin-links`, `break-order/far-validator-gets-no-blocks`
- Status: fixed
- Found by: a model tester
- Test: [`ThinLinksTest`](../../network/consensus/src/test/java/tollgate/consensus/ThinLinksTest.java)

**How it showed.** Four real validators could each send 500 KB a second. Two doors admitted 4 MB, which takes 12 s to send to everyone. Nothing was certified for 124 s, and the links carried 135 MB.

**Cause.** Blocks were resent, and fetched again, on timers that knew nothing of whether the last copy had left. Votes waited behind the copies.

**Fix.** A question follows every 128 KiB that consensus sends to a peer. While one has gone unanswered for 500 ms, no resend of 16 KiB or more goes to that peer. After a late answer, resends wait as long again, up to 10 s.
A voter also waits longer before it asks again for many bytes of a cut that is not final. The tester's script now gives 10 s and 14 MB.

| Simulated, three placements of the doors | Sending takes | Served after, before | With that |
|---|---|---|---|
| 4 validators, 500 KB a second | 11 s | 91 to 137 s | 13 to 18 s |
| 4, 300 KB | 19 s | 268 to over 400 s | 64 to 107 s |

**The script still missed its limit of 17 s** in one run of ten, with 51 MB carried. That was not the machine's load: the simulator, which has none, showed it for 4 of 24 seeds. Counting its bytes by sender gave two more causes.
A leader that was asked for a block attached that lane's blocks to its cuts for everyone, as against a lane that withholds them. And a server sent a block again for each request, while its last copy was still on the way.
Now a peer behind a backlog gets a cut that is sent to all without its large blocks, and its server does not repeat a large block before the question that follows it is answered.

| Simulated, 24 seeds, 4 validators | The longest wait, before | With only the server's change | With both |
|---|---|---|---|
| 500 KB a second | 39 s | 43 s | 19 s |
| The same, as a fixed third for each peer | 63 s | 58 s | 30 s |
| 300 KB, as a fixed third | 171 s | 103 s | 104 s |

The leader's change alone gave 41, 38 and 231 s over 48 seeds. A first form of the server's change held on all links, which `HostileTest` caught. The script then passed ten times of ten, with silences of 4 to 12 s and 14 to 24 MB. [Some copies are left](thinner-links-carry-copies.md).

**Cost.** One question and answer for each 128 KiB, which every release understands. A peer that is over 500 ms behind in reading from us, or as far away, is not resent large blocks, and must ask for them.

**The first fix had a bug,** which another model tester found. It held replies back too. Under steady load a question is always on its way to a peer with a round trip of 700 ms, so no one ever served it a block.
Replies now always go, which costs the thin links of 500 KB nothing. `aFarValidatorUnderSteadyLoadIsSentWhatItAsksFor` shows it.

**Rejected.** The length of the link's own queue. The kernel takes megabytes before that grows.
