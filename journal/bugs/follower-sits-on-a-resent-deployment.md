# After an outage, a follower admits a resent deployment but does not pass it on for up to 96 s

- Ids: `record/follower-sits-on-a-resent-deployment`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`FollowersTest.whatIsSentAgainAfterAnOutageIsPassedOnAtOnce`](../../tools/sim/src/test/java/tollgate/sim/stories/FollowersTest.java)

**Steps.** A follower has one source. That validator is cut off, takes a transfer from the follower, and is killed and restarted. After 50 s it is back, and all are ready. Send the same transfer to the follower again, every 3 s.

**Expected.** A receipt at once, as a new transfer gets there.

**Seen.** 202 `pending` thirteen times, and the receipt after 42 s. Meanwhile no source has it. A call with the clients' usual window of one minute would have expired, though the network was back in time.

**Cause** in 0.6.0. Inferred from the code, whose times fit. network/validator/src/main/java/tollgate/validator/feed/Forwarder.java:175 doubles the wait with each try, up to 96 s, even while no source answers: tries come at 1.5, 4.5, 10.5, 22.5, 46.5 and 94.5 s. Line 91 answers a resubmission as admitted without forwarding it, and a source's return does not wake it either. With several sources, a restart of all should do the same.

**Fix.** A resubmission is forwarded at once if the last try is 1.5 s old. The wait between tries doubles only up to 12 s.

**Cost.** More tries during a long outage.
