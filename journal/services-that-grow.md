# Named states, and services that gain columns and partners

## The problem

A model wrote a freight exchange from the manual. Its states and roles were bare numbers, repeated in four files, and a role that was stored as a state still proved. No upgrade could add a column or an import.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a member is | Its name, as a `String<24>` | A number is smaller, but every client would need the source to show it, and reordering would corrupt tables |
| Where members are tested | On the way in: arguments of public methods and of deployments, and imports' answers | Testing at each use costs more. Not testing answers lets `if (s == A) ... else ...` take a new member for the other one |
| How a source names its import's types | The prover appends copies, such as `enum lib.State { ... }`, to the text that the program carries | Resolving them at each compile made a program's bytes depend on its import's later upgrades. Bindings, `name` and the check of an upgrade would each have needed every import's source |
| When two enumerations are one | Their names and their sets of members are equal | A label does not identify a service in a `from` file |
| Old rows | They stay short, and are padded when read. A refund follows the stored row's number of columns | Rewriting a million rows does not fit a cut |
| Where a new import's pin is | In a private view of the posted code | The signature of `upgrade` is fixed in every live service, and a new program version would change both clients. The posted hash covers the view |
| No call comes back | The ledger walks the new import's imports, when the code is posted and again when it is due | The design allowed only older services, or final ones with no imports. A real partner is newer, and imports the members' registry. The walk ends at 16 services |

Two upgrades that are posted together can each be sound, and close a circle between them. The second look finds it, and the later upgrade is dropped (`GrowingServicesTest`).

## What it costs

- An old method keeps its published cost, and a call of an upgradable partner costs that partner's whole ceiling. In our first tests no old view could afford one. So a new import mostly serves new methods.
- A public method that takes a member can abort, so a timer must run a private one.
- A new column cannot be a stack: an empty one has no home.
- A widened row needs room, so in a full ledger [an old row stays on its old deposit](bugs/full-ledger-aborts-a-rewrite.md) while its contents fit that.

## What a tester tried

Someone who had written none of this rewrote the exchange as `examples/exchange`, and then tried to corrupt it. No money and no row was lost.

| Tried | Result |
|---|---|
| 66 ways to store a text that is no member, or an import's newer member | All are refused by the compiler or abort, but for a member of an equal enumeration, which is meant |
| Random columns, members and timers, and random imports posted in pairs | `RandomUpgradesTest` agrees with its model. It caught each of three planted faults: a refund for the wider row, a row that is not padded, and a walk that stops at the first imports |
| Code with no source that drops or moves a pin, or adds a column with no blank | Refused |
| A false pin that rules 7 let in | It binds nothing and is never shown, since only the last pins count |
| A full ledger, a leap and a snapshot over widened rows | The same state and deposits |

## The differential test

At first we left `calculus/soundness` as it was, since members and optional values compile to terms that it already covers. That was a wrong guess: the compiler's own part had [two bugs](bugs/answers-with-stacks-and-members.md).

| Test | Generates | Found | Planted, and caught at the default seeds |
|---|---|---|---|
| `GeneratedSourcesTest` | Sources with enumerations, optional values and shared names, through two imports, while the library gains members | Both bugs | An optional argument that is not tested |
| `GeneratedServicesTest` | Upgrades with new cells, methods, columns and imports, among timers, freezes and ends | Nothing in 2,500 seeds, with 1,458 services widened and 2,482 new imports | A row that is not padded, a wider row on its old deposit, and a walk that stops at the first imports |

The model widens every row at once, where the machine pads on reading. It takes the kernel's word that new code keeps what it must, has one upgrade posted at a time, and never fills the ledger. `RandomUpgradesTest` posts them in pairs.

A later tester did rob the example, [by its business rules](bugs/the-exchange-could-be-robbed.md).
