# A joint purse that pays the fuel is taken for the caller

- Ids: N59
- Status: not a bug
- Found by: a model, from the list of known bugs
- Test: [`CompanyTest`](../../tools/load/src/test/java/tollgate/load/examples/CompanyTest.java)

It is the caller only if two or more sign and all of them own it, which is the manual's way for a company to call. One owner alone, or someone whose fuel it pays, never speaks for it. Owners who want to call as themselves pay from another purse.
