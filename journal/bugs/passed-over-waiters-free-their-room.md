# The queue of delayed deployments may outgrow its limit

- Ids: none
- Status: open
- Found by: a model tester, by reading
- Test: none

A cut examines delayed deployments only until their imports come to 384 KiB of programs. Those that it passes over seem not to count against the room of those that wait for funds.
[A newer ration](rationed-waiters-for-funds.md) had that fault, and there the queue grew to over twice its limit. This one is not reproduced. Released rules have it, so a fix needs a gate.
