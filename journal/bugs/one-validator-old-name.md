# With `--validator`, a contract cannot be called once its first receipt is pruned

- Ids: `break-clients/one-validator-old-name`
- Status: fixed
- Found by: a model tester
- Test: [`OldNameTest`](../../tools/cli/src/test/java/tollgate/cli/user/OldNameTest.java)

**Cause.** It came with the fix for false pins. One validator alone must prove a pin by the publisher's receipt, and a contract outlives that.

**Fix.** The command then has the other validators confirm the name. Taking `pruned` for an excuse would let a liar choose the pin again.

**Cost.** In that one case `--validator` asks others too. The Java library keeps to its `only`, and fails as before: pin the import, or allow more validators.
