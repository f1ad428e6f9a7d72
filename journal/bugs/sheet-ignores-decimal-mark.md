# `genesis` reads `1000,000` as 1,000 tokens, against `--decimal-mark .`

- Ids: `operator/sheet-ignores-decimal-mark`
- Status: fixed
- Found by: a model tester
- Test: [`BalanceSheetTest.aNumberThatContradictsTheDecimalMarkOrNeedsItIsRefused`](../../network/node/src/test/java/tollgate/node/genesis/BalanceSheetTest.java)

**Cause.** The stated mark was used only for numbers of the form `1,000`. Elsewhere either mark could begin a fraction of zeros.

**Fix.** Every number must fit the stated mark. With none stated, any number that ends in one mark and three digits is refused as ambiguous.

**Cost.** A sheet with `1500.000` now needs `--decimal-mark`.
