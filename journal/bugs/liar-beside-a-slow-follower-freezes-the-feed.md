# With only followers, a liar freezes the feed if the honest one is slow

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`inquiries.txt`](../../vectors/inquiries.txt), which both clients run

**Seen.** One follower said `behind`, and the other was 1.5 s away. The feed gave no cut and no warning in 40 s.

**Cause.** An overdue request no longer held off the denial, so each read ended before the honest answer came.

**Fix.** Every open request does. Meanwhile those who said `behind` are asked again, or one hung follower would delay each cut by a timeout.

**Cost.** While one of its followers hangs, such a client takes up to 10 s longer to say `unknown`.
