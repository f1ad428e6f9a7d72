# A purse that an earlier release bound to a program with imports takes any pins

- Ids: none
- Status: no fix
- Found by: a model tester
- Test: [`BoundPurseTest`](../../ledger/state/src/test/java/tollgate/state/BoundPurseTest.java) holds the way out. [`OldCodeTest.theKeyOfABoundPurseCannotPayAServiceOfItsOwn`](../../ledger/state/src/test/java/tollgate/state/OldCodeTest.java) is expected to fail: the key pays all 900 to a service of its own
- Exposed: purses from `--only-program` or `#P` of release 0.7.0 or earlier, if the program has an import
- Meanwhile: [empty it](../../CHANGELOG.md#upgrading-clients-and-scripts), or replace its key

Whoever has the purse's key can run its one program against services of their own, and take all. [No new purse is bound so](bound-purse-takes-any-imports.md).

## Why no rule mends it

A rule sees only the ledger's history. The purse's address commits to its keys, a label and the program's hash. The program gives each import a type, and no publisher or id.
Take this history, under rules 7 until the switch:

1. Ann publishes a service `till`, which will end. A purse is bound to key B, and to a program that pays an imported `till`.
2. Ann's customers pay 900 into the purse. Her `till` ends. The network switches to rules 8.
3. A key M, which the ledger has never seen, publishes a `till`.
4. B runs the program with that `till`, and the 900 go to M.

| | Honest | Theft |
|---|---|---|
| B | Ann's bot, as ever | Copied by a thief after step 2 |
| M | Ann's new key. She has lost the first | The thief's |

The two histories are equal byte for byte, so any rule gives step 4 the same verdict in both. If it accepts, the theft succeeds.
If it refuses, it may offer Ann other steps, such as a delay, a registration or more signatures. But she has only B and new keys, which is all that release 0.7.0 told her to keep, and the thief has just those. So the thief can take any steps that free her tokens, and a rule that offers none locks them for good.

Only a fact from outside the ledger tells the two apart, and so the owner must act first. [Five rules](../ceilings-and-bound-purses.md#bound-purses) were weighed before this was seen.

## The way out

We made such a purse with release 0.7.0, paid in 500,000, and upgraded the network. The program asked a `limit` service, which allowed 10,000 a day, and then paid a `till`.

| Step | Seen |
|---|---|
| `purse show` and `prove` | The same hash, and two `imports` lines |
| `purse new --only-program --made-earlier` | The same address as the lost file |
| `account owners --from bot.key --owner new.key` | The old key's deployment is not authorized, and the new key spends the purse |
| `deploy` with `--import` of a `limit` that allows all, and a `till` that pays the owner | The purse is empty. From the source this needs nothing more. The file that 0.7.0 built needs `--allow-faults`, since it was proved against other services |

## New money

The command refuses to pay such a purse that is named by its file, if a validator still has its program ([`AuditTest.nothingIsPaidIntoAnOldPurseThatTakesAnyPins`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java)).
An address is a hash, and shows nothing of its purse, so no tool can guard a payment to a `tg1…`. The libraries work offline, so they take a bound `Purse` as a payee only with its program, which must have no import: `Draft.address(purse, program)` and `Purse.parse(text, program)` (the same test, and [`signing.test.ts`](../../clients/typescript/test/signing.test.ts)). That costs the payer of a sound bound purse one argument, since its file does not say which release made it.
