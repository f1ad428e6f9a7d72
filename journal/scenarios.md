# Scenarios: tests that the compiler checks

## The problem

A contract's author could only `run` files and read the receipts by eye. Nothing failed when a
balance was wrong, and each call needed a caller program.

## The choice

A test needs values, arithmetic, comparisons and loops. There were three ways to get them.

| Option | Verdict |
|---|---|
| A small expression language of its own | Not built. It is a second semantics of numbers, tuples and hashes, and a sealed bid's test needs `sha256(toByteArray(...))` to be exactly the contract's |
| Tests in Java or TypeScript | Not built. They need a toolchain, and the TypeScript client needs a network |
| Each expression is an `atomic` block, evaluated by a dry run | **Chosen.** The runner parses only the shape of a line. Names, balances, cells and tables become the block's parameters, so one proof serves every evaluation |

A sponsor pays fuel and deposits. With each party paying its own, every expected balance would
change with the prices, and would say nothing about the business. The clock stands still between
`wait`s, so that a deadline can be tested at its last millisecond; `run` moves it 50 ms for each cut.

A random step is a line with holes, filled in as text. So a shrunk failure is a list of ordinary
lines. Shrinking drops runs of steps and then lowers each pick by bisection, until neither helps.
It keeps a change only if the same line fails.

## Figures

On a shared machine with a load average of 10, one run each: `load-board.scenario` takes 1.0 s, and
`auction.scenario`, with 400 random steps and an invariant, 1.6 s. Both include the JVM's start.

## What is weak

Shrinking stops at a local minimum: it does not change two steps' parties together.
