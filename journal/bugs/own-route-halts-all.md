# A change that was proposed from a file with its own routes halted every validator

- Ids: `ops4/own-route-halts-all`, `ops4/recover-says-propose-again`
- Status: fixed
- Found by: a model tester
- Test: [`RunbooksTest.aChangeIsNotProposedWithTheProposersOwnRouteToAValidator`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java), [`RunbooksTest.aFirstChangeThatWouldUndoALaterMoveIsRefused`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java)

**How it showed.** The proposer's file named tunnels to the four APIs. The change carried those, and at the handover all four tried to listen there, and exited with "this is a bug".

**Cause.** `propose` copies every seat from the local file, and nothing held them against the validators' own.

**Fix.** It asks four validators for their network files, and then each one that those list otherwise than the proposal. If that one listens elsewhere by its own word, the change is refused as `listed-elsewhere`, unless its card was given.
An API that cannot listen after a handover now says so. And `moved-since` no longer assumes that the local file is the newer: it shows both addresses, and both cures.

**Cost.** `propose` reads up to four network files, and waits 5 s for a paused validator among them.

**Not checked.** A validator that does not answer, since a change is how a move is certified.
