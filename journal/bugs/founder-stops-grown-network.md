# Liars who were a quorum of an ended epoch stop today's network for good

- Ids: `consensus/founder-stops-grown-network`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`HearsayTest.aSoleFoundersFalseCheckpointStopsOnlyThoseWhoHearItFromMoreThanCanLie`](../../tools/sim/src/test/java/tollgate/sim/stories/HearsayTest.java)

**Steps.** A network of one validator grows to four by the usual commands. No key retires. The founder then signs a false checkpoint for height 1, and sends it unasked as a `CertificateReply`.

**Expected.** The three honest validators go on. Their own committee has certified that height's descendants.

**Seen.** All three log `FORK` and stop. They stay `forked` after the liar is killed and they are restarted.

**Cause** in 0.6.0, confirmed by the log. In network/validator/src/main/java/tollgate/validator, `ForkWatch.java:137` and `:230` judge a peer's claim by the committee of its height, however long ago that ended, while history holds the height. By reading, three founders of four stop a network that has grown to 10 or to 300, and so does one member with a quorum of retired keys.

**Fix.** A conflicting certificate of an ended epoch stops a validator only once more of today's members show it than can lie. Until then it raises the alarm of a false receipt.

**Cost.** A true fork in an ended epoch that few members have seen is an alarm, and no longer a stop.
