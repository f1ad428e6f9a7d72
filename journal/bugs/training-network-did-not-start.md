# The training network once did not start

- Ids: K52
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: none yet

**Seen.** CI failed as the training network did not start. 50 starts did not reproduce it, and a hang would look the same. The wait went from 60 to 900 s.

**Cause.** Unknown. See [journal/bugs/training-gave-up-on-a-busy-machine.md](training-gave-up-on-a-busy-machine.md).
