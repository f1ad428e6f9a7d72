# The training network once did not start

- Ids: K52
- Status: fixed
- Found by: a model, reading the records of 0.6.0
- Test: none, since it takes minutes of starved cores

**Seen.** CI failed as the training network did not start. 50 starts did not reproduce it, and a hang would look the same. The wait went from 60 to 900 s.

**Cause.** The wait of 60 s was too short for a busy machine. See [journal/bugs/training-gave-up-on-a-busy-machine.md](training-gave-up-on-a-busy-machine.md).

**Reproduced** with the training's own options, on `843d09ab` and three cores:

| Busy loops beside it | From a validator's first line to its ports' | Ready after |
|---|---|---|
| None | 0.2 s | 15 s |
| 15 | 1.1 s | 108 s |
| 45 | 4.4 s | 244 s, which was 4 s after the loops had ended |

In CI, two lines that are usually 0.2 s apart were 3.3 s apart. A third of that slowing is enough to pass 60 s, with no hang. So the longer wait was the right fix.
