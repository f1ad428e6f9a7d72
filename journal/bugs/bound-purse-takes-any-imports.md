# A purse that was bound to a program took any imports

- Ids: `bound-purse-takes-any-imports`
- Status: fixed
- Found by: a model tester
- Test: [`PurseNamesTest`](../../clients/java/src/test/java/tollgate/client/PurseNamesTest.java), [`SponsoringTest`](../../tools/cli/src/test/java/tollgate/cli/user/SponsoringTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts)

A bot ran its one allowed program against services of its own, and took 494,000. A policy names the program, and each deployment chooses the pins.

**Fix.** Neither the command nor a library binds a purse to a program that has an import, whether by `--only-program`, by a constructor or by a `#P` in the source. The libraries take the program, and no longer a bare hash.
Purses of earlier releases stay as they are, and should be emptied: [no rule can mend them](old-bound-purse-takes-any-pins.md).
