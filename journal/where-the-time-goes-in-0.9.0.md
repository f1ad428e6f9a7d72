# Where the time goes in 0.9.0

## The questions

A deployment's path was rebuilt on one machine, where a block holds hundreds of deployments and a validator has three peers. In a committee of 300 a block holds one or two, and the loop takes a quarter of the CPU. One machine cannot hold that committee, and no smaller one has its crews and relays.

1. At 10,000 service calls a second, what are the wait and the CPU, beside 0.8.0's on the same machines, and where do they go now?
2. Offered 20,000 a second, how many are carried, and how many validators stop being ready?
