# `sign --network test` signs a payment for another network

- Ids: `commands/sign-ignores-the-named-network`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DeceptionTest.aFileIsSignedOnlyForTheNamedNetwork`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Steps.** Ann and Bob own a joint purse, whose address is the same on every network. Ann writes a transfer of 90,000 for the real network, and sends it to Bob as a rehearsal. Bob runs `tollgate sign rehearsal.json --key bob.key --network test`. Ann submits it to the real one.

**Expected.** `wrong-network`, the error that `sign` has for a call of a service.

**Seen.** Exit 0, "All have signed", and no warning. The payment runs on the real network. The only sign is a row of 64 hexadecimal digits, which is not compared with the network that Bob named.

**Cause** in 0.6.0 (read, and borne out by the run). tools/cli/src/main/java/tollgate/cli/user/Powers.java:37-39 returns before the check of the network at line 46, for every plain program, token transfers among them, and for any block with no import or asset.

**Fix.** A network that is named, by an option or by `TOLLGATE_NETWORK`, is compared first, for every kind of program.

**Cost.** A signer whose variable names another network must name the file's.
