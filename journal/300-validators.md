# Release 0.6.0 on 300 real validators

## The questions

Nothing since 0.5.0 has run on more than [96 validators](96-validators.md), and those had two cores each. One machine holds 32 at most. The targets name 300, and a member's links, votes and handshakes grow with the committee.

1. With one core each, at the peak: what are the waits when quiet, under a flood, when 99 die and return, and at a change of committee?
2. Does every receipt survive a power cut everywhere that drops unsynced writes? The new store has met only simulated ones.
3. With two cores each, do they carry 10,000 a second?

A short first run asks the first two while there is still time to mend what it finds. The release's commit then answers all three.
