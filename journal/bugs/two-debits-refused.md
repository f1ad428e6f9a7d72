# Two direct debits beside state were refused

- Ids: `money/two-debits-refused`
- Status: fixed
- Found by: a model tester, who wrote contracts of its own
- Test: [`BusinessTest`, "so do a price and a fee"](../../tools/cli/src/test/resources/business.txt)

**How it showed.** A price and a fee that were drawn in one block proved in 0.4.0. They were then refused, with advice that the program followed.

**Cause.** The checks knew a debit by the first two statements of its `else`. A second debit puts its own pot back before those, so the first was taken for the author's code, and was not checked as a debit at all.

**Fix.** They look past the pots that go back.

**Cost.** None. The bytes are as they were.
