# Faults at the limits, on real machines

## The questions

What hurts a committee of 300 is the spread of its machines: a tenth of them lose 20 to 70% of their CPU to their hosts. One machine holds neither that committee nor that spread, and the simulator charges only the costs that it is told.

1. At 10,000 a second on 300 validators of two cores, are the bounds met through twice the load, a change of committee, 99 killed and their return, and a region that returns with empty disks?
2. How long is the silence after a power cut everywhere that drops unsynced writes? That does not depend on there being 300, so 96 answer it.
