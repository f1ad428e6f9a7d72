# Two one-core runs on a fresh machine had p99s of 17 and 18 s

- Ids: K49
- Status: open, and unexplained
- Found by: a model, reading the records of 0.6.0
- Test: none, since it was not reproduced

**Seen.** Two one-core runs on a fresh machine had p99s of 17 and 18 s, and 7,457 unserved. The guess, untouched memory, was not tested.

**Cause.** Unknown. See [journal/figures-of-0.6.0.md](../figures-of-0.6.0.md).

**The guess was tested, and did not reproduce it.** On one virtual machine, touching 4 GiB cost 1.2 s of CPU a GiB the first time, and 0.04 s when it was freed and taken again at once. So first touches are dear.
But a new validator of `843d09ab` on one core did no better with its heap touched beforehand. Each had 2 million purses, and services at 4,000 a second for 40 s after a ramp.

| Heap | p99, ms | Unserved | CPU in the kernel, s |
|---|---|---|---|
| Untouched | 123 | 0 | 2.7 |
| `-XX:+AlwaysPreTouch` | 153 | 0 | 2.6 |

That machine had run for hours, so the validator may have been given used pages. It also had a quarter of its core to spare, and the failed runs under a tenth.
[Starving a validator](soak-left-many-unserved.md) does give such waits, but nothing shows that those were starved.
