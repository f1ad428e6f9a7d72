# Exit 0 with the answer lost, a true proof called damaged, and another network called ready

- Ids: `clients6/three-small-falsehoods`
- Status: fixed
- Found by: a model tester
- Test: [`MainTest.anAnswerThatCannotBeWrittenIsAnErrorUnlessItsReaderHasLeft`](../../tools/cli/src/test/java/tollgate/cli/MainTest.java), [`UserCommandsTest.aSavedListOfBalancesVerifiesUntilItIsEdited`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java), [`UserCommandsTest.theStatusOfAnotherNetworkAtTheSameAddressesIsNotThisOnes`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java)

| It showed | Cause | Now |
|---|---|---|
| `events`, `history` and `transfer` exit with 0 when their output file cannot grow | A `PrintStream` hides its errors | Every command says so, and exits with 3 in place of 0. Those that pay keep 0: a first fix gave them 3 too, with which `transfer \|\| retry` would have paid twice. A reader that leaves a pipe is still no error |
| `verify` calls the answer of `POST /v1/balances` damaged | It read it as a checkpoint | It verifies it |
| `status` says "4 of 4 ready" of a stopped network whose addresses another has | It did not compare the network's id | Such a validator is `other-network`, and not ready |
