# Bare hexadecimal could burn a payment

- Ids: N13, N66
- Status: fixed
- Found by: a model reviewer, by reading
- Test: [`SignedAsShownTest.aPlaceholderInAListIsNotPaid`](../../tools/cli/src/test/java/tollgate/cli/user/SignedAsShownTest.java), [`UserCommandsTest`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java): `hexadecimalThatAnotherContractCouldPayLaterIsRefused`, `aDigestExcusesNoOtherHexadecimal`, `hexadecimalInSourceIsFoundHoweverItIsWritten`

**Cause.** The command looked for hexadecimal that it could see being paid: by words in the source, by a parameter's sort, and by a dry run, which it skipped in silence if no validator answered in 2 s. All else passed:
a pattern such as `00…01`, bytes that another contract pays later, and a literal that reaches `hexToBytes` by way of a variable. A hash lock in a list forced `--accept-hex`, which waived the check for the payees beside it.

**Fix.** One rule, with no dry run. Any 32 bytes that were given as hexadecimal must already have tokens, unless no code that gets them can pay. That is read from the proved bytes of the program and its imports,
and code that cannot be seen is taken to pay. `--digest HEX` names one value that is no address. Balance sheets refuse patterns too.

**What was not built.** Following each value to the `deposit`s that it can reach would spare most digests the option. It would have to follow a value through a contract's maps, and there a sealed bid lies beside its bidder's address.

**Cost.** A digest that goes to a contract which pays anyone, as in `commit.rho`, now needs `--digest`. A script that pays patterns needs `--accept-hex`.

**What no fix can reach.** Every 32 bytes are an address, and a new one has no tokens. So nothing tells a slip from a first payment but a checksum that was made before the slip. Whoever says that a value is right,
by `--accept-hex`, by `--digest`, or by handing a library raw bytes, has to be believed, or no address that a program wrote could be paid.
