# Quotes in a text argument were moved before it was signed

- Ids: `users/arg-quotes-moved`
- Status: fixed
- Found by: a model tester
- Test: [`SignedAsShownTest.quotesStayWhereTheyWereTyped`](../../tools/cli/src/test/java/tollgate/cli/user/SignedAsShownTest.java)

**How it showed.** With two escaped quotes in a row and then a plain one in `--arg memo=…`, another text was signed than had been typed.

**Cause.** Picocli splits `NAME=VALUE` with regard to quotes: it takes quoted parts out, and puts them back in the wrong places. That cannot be turned off.

**Fix.** Every such option is read by `Pairs`, which splits the word at its first `=`.
