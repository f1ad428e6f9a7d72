# A power cut at full load, on real machines

## The questions

Cuts are now [sealed behind the next](sealing-behind.md), final deployments wait in [a durable queue](binding-finality.md), and validators apply [certified changes](leaps.md). All three have met only simulated power cuts, since a killed process keeps its page cache.

1. Does every receipt survive a cut everywhere at 10,000 a second, which drops unsynced writes? How long is the silence?
2. Where does a returning validator spend its time, and what does a starved survivor do while its vote is needed?

Neither depends on there being 300, so 96 validators of two cores answer them, each on a machine and disk of its own.
