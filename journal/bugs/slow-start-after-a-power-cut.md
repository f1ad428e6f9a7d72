# A power cut everywhere silences a loaded network for about 20 s

- Ids: none
- Status: open
- Found by: runs on many machines
- Test: none. It is a measure of real machines, and the simulator charges only the costs that it is told
- Meanwhile: hold the load back until validators are ready

**Seen.** In [two runs](../power-cut-on-real-machines.md) the silence was 33 and 36 s, and the rate took 30 s or more after that to recover. No receipt was lost.

**Cause.** Each validator runs about 70 cuts again in cold code, and then retries flood the doors.

**Fixed in part.** A restart point now comes after each 10,000 receipts, so a start runs about a second of full load again. [On four validators](../returns-at-full-load.md#a-power-cut-everywhere) the silence fell from 21 to 26 s to 15 to 20. On 96 at full load it was 20.8 s, and 8,700 a second were carried 13 s later.
