# `name` verifies a source whose imports are bound to other labels than it states

- Ids: `commands/name-verifies-swapped-imports`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DeceptionTest.aSourceWhoseImportsAreBoundElsewhereIsNotVerified`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Steps.** A trusted party publishes `price/gold` (4,000) and `price/silver` (50). A shop's source says `import service silver = "price/silver"`, and the same for gold. Its owner runs `tollgate build`, swaps the two labels in the JSON, and deploys that. A buyer reads it with `name`, and calls `buySilver`.

**Expected.** `checks.source` is `differs`, or a warning says that `silver` is not `price/silver`.

**Seen.** `matches`, "verified", and no warning. The `import` rows list both expected labels under the trusted publisher, but not which name each is bound to. Only their order differs. The buyer pays 4,000 for silver.

**Cause** in 0.6.0 (read, and borne out by the control). A program's bytes hold no labels of imports. tools/cli/src/main/java/tollgate/cli/user/Review.java:109-112 and 145 link the source to whatever was pinned, by local name, and calculus/prover/src/main/java/tollgate/prover/SourceCheck.java:42 compares only hashes. Nothing compares the labels in the proof's imports with those in the signed terms. tools/cli/src/main/java/tollgate/cli/user/DeploymentFile.java:203-210 omits the local name.

**Fix.** A source matches only if each label that it states is the one that was signed. An `import` row gives the local name too, and `sign` makes the same review if it has a network.

**Cost.** The source of a contract with imports is `unchecked` once its terms are gone, or if it began before rules 6.
