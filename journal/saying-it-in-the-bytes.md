# Saying it in the bytes

## The problem

Model testers robbed or voided two dozen programs that 0.4.0 proved. The machine inferred who was calling and whose tokens left a pool, and the prover's checks listed the dangers that they knew.

## Callers

| Option | Why not |
|---|---|
| Better guesses in the machine | Each had been got round, and any change to one changes running contracts |
| A third version of programs, with a mark on each join's call | It needs rules 5, and a change to the checker and to every client. An upgrade would still need a way to serve as another |
| **The caller as one more field of each private message that needs it** | Chosen. The machine is asked only where another deployment's message comes in, so the program means the same under rules 4 and 5 |

The rule is that a private message is from whoever `caller()` names where it is sent. The prover follows the need backwards from each `caller()`. Where it ends at a join of two calls, at the program's own send on a public name, or at the deployer in code that others set off, it refuses.
A program whose calls only go from contract to contract keeps its bytes, since the machine has no choice to make there. All the examples keep theirs.

Forwarding the caller across a program's own published names was weighed again. It would silently change `if (caller() == owner) release!()`, which the manual allowed, so that stays and all else is refused.

## Pools

The machine's rule for finding the books is simple enough to prove against: the first look-up that covers the amount. The prover now shows that this is the right one, or writes one. That too needs no new version.

## Faults

Refusing every operation that is not shown safe would refuse `split pot at owed.get(who)`, which is the manual's. It is harmless, because that activation took the state and a fault puts it back.
So the burden of proof is turned round only where a fault loses something, and only in programs that handle tokens. Arguments are the author's affair, and `deploy` looks at them.

Putting state back from a later activation would need a transaction over several, while other calls wait. It was not tried.

## How it was checked

The verdicts and hashes of the old and the new prover were compared on some 480 sources: the examples, the stories, and every tester's program. That found three safe programs which the first version refused: a shop's own till, an upgradable bank and its successor.
