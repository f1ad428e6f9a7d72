# A proved plain timer divides by zero with a stack in hand (unconfirmed)

- Ids: none
- Status: open
- Found by: a model tester
- Test: none yet

**Seen.** A program with no published name splits at `700 / (now() % 7)` in a timer. It proved without `--allow-faults`, and 13 of 80 timers faulted and paid nothing. It was seen once, and is unconfirmed.

**Cause.** Not traced. The prover's check may pass over programs with no published name.
