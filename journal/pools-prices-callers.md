# Pools, prices and callers: right, or refused

## The problem

After [the first mends](money.md) and [the attack on them](attacks.md), the promises still admitted four wrong outcomes. Only the chosen designs below were built. The others fell to the counterexamples given.

| Program | Was | Is |
|---|---|---|
| A pool whose books are a list, or whose shares change hands, and which then retires | One party could be paid in another's tokens, and refunded too | Refused, with three ways to write it |
| A stranger lengthens a pool to 100,000 payments, and three parties withdraw 600 each | Past 16,384 payments they took the oldest saver's | Each is 600 down, and the others are whole |
| A till that arrives late on an open name costs 6, and 5 were offered | The whole body faulted | That send is left out, and its 70 tokens go home |
| 0.3.0's bytes for a private contract, or a join, that asks `caller()` | The deployer, or the outer contract's caller | Whoever called |
| A draw under a contract | Refused | Proves, once it states a total |

## Pools

We looked for a rule in the machine first, and there is none. "No one is paid in another's tokens and refunded too" is not even what is wanted: when Bob pays Ann 30 from his share, she should get those and
her own refund. The same split and deposit are right or wrong according to books that can have any form.

| Option | Why not |
|---|---|
| Net each party's refund against what it was paid | Bob's payment to Ann would come out of Ann's refund |
| Rehome what is left by the books | The map may be one of credit limits. A guess that moves tokens is worse than one that orders them |
| Tag each Int with the payment that it was counted from | A set of members who each paid 100 has no Int |
| Fault on a split whose party is unclear | It locks every running till whose owner takes out a part |
| Refuse in the checker | 0.3.0's programs must stay deployable, and an author who skips the prover can keep the money in plain code |
| Refuse every split pool that can go home | It refuses the plain bank, for which the machine can be exact |
| **Refuse those, but for a map of balances that is kept in step** | Chosen |

The first pass had feared that a refusal would take pull payments and order books with it. It does not, because it needs both a split and a way home. No example is refused, and of the 98 source files in 0.3.0's tree, its faulty inputs and our examples, none is refused for this.

The machine had two holes left for the bank. A payment's tokens could carry any home and owner, so it now becomes its sender's. And a scan has a limit, which a stranger can always pass.

| For a long pool | Why not |
|---|---|
| Refuse payments past the limit | An honest bank of 1,000 savers gets there in 17 rounds |
| Merge each party's runs | A run names its deployment, which an open receipt still needs |
| Always keep pools in order | It changes who pays in `{% P %}[join(a, b)]`, for every small stack |
| **Order a stack by owner once it has over 4,096 runs** | Chosen. It needs no stored mark, since the length says it, and one sort at the switch of rules |

Stamping payments is what makes the order trustworthy: a stranger's stack has one owner, so it cannot arrive out of order. We first stamped in the receiver, where a stack that was too long
would have let a stranger use up a one-shot receive. It is now the sender's work, and the sender's fault.

## Prices

The purse was debited at acceptance, so nothing is there to pay a higher toll.

| Option | Why not |
|---|---|
| Take it from the deposit | A deposit is shown as never spent, and the payer would lose more than the bound |
| Take it from what the hand has over | The shop's customer has none over, and elsewhere it is other callers' |
| Let the message wait unfunded | Nothing would ever fund it |
| **Leave the term out, and send its tokens home** | Chosen. A send can bounce anyway, so programs already live with it. `try` keeps its meaning |

One case turned out to be payable. The old test compared two forms term by term, so an offer of 200 failed against a toll that grows with a list, even for a list of three. It now compares them at this message's sizes.
`WeakeningTest` weakens each of the three comparisons, and finds a hand that runs dry.

A customer that 0.3.0 built offers 0, and cannot be paid for. `deploy` now sees that in the bytes and refuses, since a dry run fires no timer.

## Callers

A body keeps whom it serves as one more value after its captures, and a send to the program's own private name carries that party as its sender. No record changed its form, and a program that never asks privately keeps nothing.

There were three traps, and each is now a story. The first two were in our first version.

- A call from no one got through the published contract, which does not ask, took the state, and bounced at the private one with the pot. Now the entry turns it away.
- State was "a name that the root fills". A join that the root also calls then took every stranger for the deployer. It is now a name that only the root and its takers send on.
- A program that lets another listen on its private name would have spoken to it for its callers.

A send on another published name of the same program still speaks for the deployer. Forwarding the caller there would break `if (now() > end) release!()` in running contracts. The prover refuses it where no caller was checked.

**0.3.0's joins.** Its prover made `let @opener <- caller()` only another name for the variable that `caller()` reads. So in the bytes, `caller() == opener` inside the join is `c == c`, and `deposit(s, caller())` is `deposit(s, opener)`.
If the first `caller()` stands in the join, its position settles it. Otherwise only the source can, which programs carry by default. Proving it again in the machine would have tied consensus to the prover, so a scan of 110 lines reads just the mentions.

## Direct debits

`contract charge(@to) = { deposit(draw(payer, 10), to) }` has no finite demand, so as written it cannot be sound.

| Option | Why not |
|---|---|
| Debit the author's purse when a caller is accepted | The merge would take from a purse that signed nothing in that deployment, without limit |
| A hidden parameter for the total | The program would prove, and then fail for an argument that its author never wrote |
| **A third argument** | Chosen. It is a rewrite in the prover, and nothing in the kernel |

## Found while attacking

| Program | Was | Is |
|---|---|---|
| The root starts a loop, `contract loop() = { for (@x <- @"pay") { if (caller() == deployer()) ... } }` | It proved, and a stranger took its 5,000 tokens | Refused as `caller-lost`. In 0.3.0's bytes the machine gives the sender |
| State with a pot goes to a private contract, which adds to a map or wraps a caller's text | It proved. A text of 40,000 bytes passed the limit on size there, and the pot went home | Refused as `caller-can-fault` |

Both came from reading, and were then carried out on a network, with 0.3.0's bytes.

## What is left

- In a program that 0.3.0 built, a share that changed hands in books other than a map of balances is not followed, and a send on its own published name speaks for its deployer. The bytes do not say what was meant. A stranger can also still void one by the limit on size.
- A pool that one program passes whole to another is one party's payment there.
- A fault that no caller causes can still send a piece of a pool home.
