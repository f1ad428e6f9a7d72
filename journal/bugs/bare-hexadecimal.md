# Bare hexadecimal can still burn a payment

- Ids: N13, N66
- Status: open
- Found by: a model reviewer, by reading
- Test: [`SignedAsShownTest.aPlaceholderInAListIsNotPaid`](../../tools/cli/src/test/java/tollgate/cli/user/SignedAsShownTest.java)
- Exposed: whoever pays a pattern such as `00…01`, uses `--accept-hex`, or hands hexadecimal to a contract that pays it later
- Meanwhile: give every payee as `tg1…`

Hexadecimal in a String that the program converts and pays later passed, since no dry run saw it paid. That is fixed: if the source calls `hexToBytes` on anything but a literal,
such an argument must have tokens already (`UserCommandsTest.hexadecimalOfAnySortIsRefusedOnceItWouldBePaid`).

**What is open.** A pattern passes because scripts pay such addresses on purpose, and `--accept-hex` waives the check for a whole deployment. Bytes that go to another contract may be a digest or a payee.
A list's items have no sort that would tell them apart, and to refuse them all would break hash locks.
