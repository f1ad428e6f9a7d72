# A third fails at full load, on real machines

## The questions

On 300 validators of two cores at 10,000 a second, 0.7.0 shed a quarter of the load while 99 were away, and carried 3,500 a second as they came back. The door's brake, objections and catching up have since been redesigned, and tried on one machine and in the simulator. One machine holds 16 such validators, and has none of the uneven hosts that caused the stalls.

1. With no fault, do the fixes of rules 8 cost any wait or CPU?
2. When 99 are killed, a region among them, is anything shed, and what is the p99?
3. When they return after 40 s, how soon do they serve, and what does the network carry meanwhile?

The smallest cluster that answers these is the reference network itself: what 201 survivors must do depends on their number.
