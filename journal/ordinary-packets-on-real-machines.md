# Ordinary packets, on real machines

## The questions

0.7.0 ran once with packets of 1,500 bytes. Ordering took twice as long, and a fifth of the load was shed, but those hosts were also noisy. One machine has neither their costs for each packet nor their stolen time.

1. On 96 validators of two cores at 10,000 a second, with such packets and 0.1% lost, what is the wait, beside 0.7.0's on the same machines?
2. Which stage and which thread pay for it?
