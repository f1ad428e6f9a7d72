# Calls that are refused for free can hold any service, at one call a cut

- Ids: `free-calls-hold-any-service`
- Status: open
- Found by: a model tester, on rules 9 before their release
- Test: [`QueueDrainsTest.norDoCallsOfAWrongTypeThatImportALittleLess`](../../ledger/state/src/test/java/tollgate/state/QueueDrainsTest.java) is expected to fail. These cover the part that is fixed: [`QueueDrainsTest.callsThatTakeTurnsAtVastImportsHoldNoLineForLong`](../../ledger/state/src/test/java/tollgate/state/QueueDrainsTest.java), [`WaitingTest.freeCallsThatTakeTurnsAtVastImportsHoldNoLineForLong`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java)
- Meanwhile: wait for the final receipt. A queued call keeps its time

**Seen.** A stranger published 14 services of 60 KB, and sent 600 overdrawn calls that imported them all and a victim's tender. They ended in 600 cuts, and cost nothing. A bid waited 60 s, and the tender's timer 57 s. The bid keeps its time, so the harm is the wait. By reading, plain calls can hold all plain contracts in the same way.

**Cause.** A cut takes up queued calls until their programs and imports outweigh it, and all that is later in their lines waits. Nothing is paid for loading the imports of a call that is then refused.

**Fixed in part.**

- An overdrawn call is refused in the cut that brings it, and is never queued. One that its purses cover only without their other queued calls gets no place.
- That is not enough: a call with a wrong type is free too, and one that runs pays a few tokens. So a call that imports over 128 KiB which the call before it does not is *vast*, and gets a place only while its lines hold under eight cuts of work. Otherwise it waits outside them.
- Calls that need no further program have half of the queue's turn, and so have those behind a vast first one. One that does not fit no longer ends the turn.
- The work that doors see in a line counts such imports past 16 KiB.

**Rejected.** A fee for the imports of a queued call would pass ceilings that were signed with no queue in mind, so a stranger's flood would get honest calls refused. A limit for each payer costs a stranger one token a payer. Counting the last cuts' programs as loaded only makes it publish more.

**Cost.** A vast call can lose its time to a stranger's flood. Its author can see that beforehand, and a run of calls with the same imports is vast only once.

**Still open.** Calls that take turns at just under 128 KiB drain at six to eight a cut, and only the doors bound them. With a wrong type for the victim they are free too: entries past a cut's size get places before their types are checked. A model tester had a bid wait 136 cuts behind 1,500 of them, and 385 behind 3,739.

**Why it stays.** Each of these calls may touch the victim, so each must be loaded before a later one runs, and a cut can load only so much. Only what gets a place can be limited. These were worked out on paper.

| Way | Why not |
|---|---|
| Check the victim's type on arrival | The stranger moves the wrong type to its own service, or pays a few tokens for a right one |
| Charge a refusal for its steps | That is a few tokens. Steps do not count what imports take to load |
| Lower the mark of a vast call, or bound what a line may load | A stranger's free flood would then cost ordinary calls their times. That trades a wait for a wrong outcome |
| Count loading at the doors | Their figure comes half a second late, which is long enough for the burst. A standing limit would let a stranger shut out all calls to large services |
| Count it in the lanes' bytes | Leaders would hold back whole lanes, and so payments |

**To try.** Have a call's proved bound include the loading of its imports, in a later version of the programs. Calls of that version would pay and keep their places.
