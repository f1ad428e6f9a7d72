# The names of columns are ignored at four boundaries

- Ids: `contracts/upgrade-swaps-columns`, `contracts/under-ignores-column-names`, `contracts/from-file-swaps-arguments`, `contracts/scenario-ignores-column-names`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`NamedColumnsTest`](../../tools/cli/src/test/java/tollgate/cli/language/NamedColumnsTest.java), and [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "names count in a prefix and in a pattern"

**Seen.** `under (creditor: who)` gave a debtor's rows. An upgrade swapped the buyer and seller of every stored deal. A `from` file with two parameters in the other order paid the broker the carrier's 4,500. A scenario passed `returns (carrier: 900, broker: 100)` against the reverse.

**Cause.** Compiled types have no names, and each boundary compared those.

**Fix.** `ColumnNames` compares them for tuples, prefixes, patterns, upgrades and imports. Scenarios compile each value against the named type, and refuse names in an expected event, which has none. `deploy` also compares the parameters' names in a built program's bytes. Columns are known only from a source, so a service that was deployed without one gets no check of its importers, and nor does a built program that a library sends.

**What failed.** A model tester upgraded a service that had no source, and swapped its columns. An upgradable service now keeps their names in its code, as a text in a private view (`KeptNames`), and the ledger compares those under rules 7 (`ServiceUpgradeTest.columnsKeepTheirPlacesWithNoSourceAndWhateverBuiltTheCode`).
A new field would have needed a new version of programs, which no network on rules 6 takes. A service that 0.6.0 built without its source has its names nowhere, so it is bound only from its first upgrade on.

**Cost.** An upgrade cannot rename a column. An upgradable service with named columns has new bytes, and room for one method less.
