# An owner's `close` waits whole for room, and bids get in meanwhile

- Ids: none
- Status: not a bug
- Found by: a model tester, as a lead
- Test: [`WholeCallsTest.aCloseThatLacksRoomTakesEffectWholeOnceItHasIt`](../../calculus/machine/src/test/java/tollgate/machine/WholeCallsTest.java)

It does, if room is rationed and a later body of the call outgrows its deposit. The call's receipt says `running` until it has taken effect, and no bid gets in after that. So no one is told that it closed earlier.

Running its first body at once is what [paid a bonus three times](wait-for-room-splits-a-call.md). A call has no time to keep, as a timer has. With `spareBytes` it does not wait, which the test shows too.
