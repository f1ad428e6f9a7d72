# A leader that fills its own cuts can censor a validator for its whole term

- Ids: K39
- Status: fixed
- Found by: a model, reading the records of 0.6.0
- Test: [`ObjectionsTest.soDoesOneThatFillsItsOwnCuts`](../../network/consensus/src/test/java/tollgate/consensus/ObjectionsTest.java), and the two that follow it

**Seen.** Among seven simulated validators, whose cuts wait half a second to be run, a leader ignores one for 8 s and puts 3 MB a second in its own lane. The victim waits 9.5 s. Without that filling it waits under 5 s.

**Cause.** No one objected while over 1 MiB was final and not certified, since an honest leader then leaves blocks waiting too. See [journal/bugs/leader-leaves-out-a-lane.md](leader-leaves-out-a-lane.md).

**What did not show it.** Where cuts took no time to run, the victim objected and waited under 3 s, even when two liars offered 12 MB a second and withheld their checkpoint votes. Those liars kept to the usual size of a cut.

**Fix.** A lack of room excuses a leader only while the lane gets its share. A payload is overdue once the bytes that became final since it was made are 2n times what its lane had waiting, among n lanes. The 2 s until an objection count from then.
An honest leader must keep that bound with room to spare, so `Picker` now gives each waiting lane an even share of the bytes. It had given each one block in turn, beginning one lane further on in each view. The voting rules are as they were.
Votes to skip go by the same measure, after 3 s. Without that, one such leader used up everyone's objection, and a second still led when the test ended, 13 s later.

| Option | Why not |
|---|---|
| Object up to the leader's real limit of 4 MiB | A liar can fill that too |
| Object when another lane has had several turns to our none | Accomplices can take one turn each, or the leader can give us a small block for each large one of its own |
| Take blocks in order of arrival | Lying lanes could put 32 MiB ahead of everyone |

**Cost.** While all cuts are full, a large block waits until its lane's share has paid for it: by calculation 5 s for 100 KiB among 300 lanes at 6 MB a second. An overloaded leader of 0.6.0 may earn an objection.
The 2 s stretch with the pace, as all deadlines do. Where accomplices filled cuts that took a second to certify, the victim waited 6.2 s, under 5 s more than the usual wait. Objections are still [rationed](leader-leaves-out-a-lane.md).
