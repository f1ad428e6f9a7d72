# A key that runs in two places goes on voting

- Ids: N51
- Status: fixed
- Found by: a model developer, by reading
- Test: [`RecoveryTest.aTwinStopsVotingUntilTheOtherHasGone`](../../network/consensus/src/test/java/tollgate/consensus/RecoveryTest.java), [`HostileTest.aTwinIsKnownByItsVoteInACertificate`](../../network/consensus/src/test/java/tollgate/consensus/HostileTest.java)

**How it showed.** In the simulator, twins warned and went on as one liar.

**Fix.** On any sign of a twin a validator stops voting. After 10 s without one it joins again as after a restart. If it saw a vote that it had not cast, its disk counts as lost.
One that is still joining also takes such a vote past its fence for a twin's, so a second process usually never votes.
Peers' word needs more of them than can lie, each time anew.

**Cost.** Twins are now one validator that is out, and not one that lies. They can still both vote in the moments before either knows.
