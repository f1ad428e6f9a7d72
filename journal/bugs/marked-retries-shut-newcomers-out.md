# A flood that marks itself as retries goes before honest newcomers

- Ids: `api/K37-marked-retries-shut-newcomers-out`, K37
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`StrangersTest.itsSendersWordThatItIsARetryEarnsItNothing`](../../network/validator/src/test/java/tollgate/validator/door/StrangersTest.java), [`SubmitTest.aNewcomerSoonGoesBackToADoorThatWasBusyAndNotAlwaysToALiar`](../../clients/java/src/test/java/tollgate/client/SubmitTest.java), [`failover.test.ts`](../../clients/typescript/test/failover.test.ts)

**Steps.** Run four validators on one core. Keep their doors flooded with a little junk. Send paid deployments that were never sent before, marked `retry=true`, each request on a new connection. Honest newcomers send the same deployments unmarked. Compare them with a part of the flood that goes at their pace.

**Expected.** The mark gains nothing.

**Seen.** 62% of the flood got in, and 24% of the newcomers. The rest were told `busy`.

**Cause** in 0.6.0 (read). network/validator/src/main/java/tollgate/validator/door/Door.java:87 believes the mark. At a flooded door, Gate.java:135 then spares it a stranger's shorter wait, and Gate.java:153 lifts the limit on retries.

**Fix.** The mark can only put a deployment last. A flooded door remembers which strangers' deployments it has shed, and treats one as anyone else's if it comes back after a quarter of a second or more. On a large committee clients
never came back to a door, so the door's half alone would have left honest newcomers shut out. Now both go back after every fourth `busy`, to another door each time, since the first may be a liar's.

**What failed.** At first the wait ran from the first refusal. A sender that repeated one deployment without a pause then got in, and `aFloodThatIsBeingShedHasNotEnded` failed. Now each early return starts the wait anew.

**Cost.** By the clients' pauses, an honest newcomer at flooded, busy doors gets in at its fifth to ninth try, within about 2 s and the round trips. The mark let it in at its third. Clients of 0.6.0 go back only once they have tried
every validator, so on a large committee they fare as the flood does. The memory takes up to 5 MB.

**Limit.** A paid flood can wait and come back as an honest client does, and is then [load like any other](floods-slow-honest-users.md).
