# An address that is pasted for a `Wide` amount is signed as a number of 77 digits

- Ids: `commands/wide-takes-an-address`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DeceptionTest.anAddressIsNeitherANumberNorAnAsset`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Steps.** A method takes `amount: Wide`. By a slip it is called with `--arg amount=tg1…`.

**Expected.** `bad-argument`, as for a `Nat` or an `Int`.

**Seen.** The call executes with no warning, and the limit is now about 2.6 × 10^76.

**Cause** in 0.6.0 (read, and borne out by the control). tools/cli/src/main/java/tollgate/cli/language/TypedArguments.java:57-64 reads any literal without its type. An address is then 32 bytes, which is also how a large `Wide` travels, so calculus/kernel/src/main/java/tollgate/kernel/service/Type.java:212-216 admits it.

**Fix.** A service's literal is read with its type, at any depth. A `Wide` takes only digits, of up to 256 bits, and an `Asset` takes no address.

**Cost.** A `Wide` can no longer be written as bytes.
