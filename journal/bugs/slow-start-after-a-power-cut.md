# A power cut everywhere silences a loaded network for over 30 s

- Ids: none
- Status: open
- Found by: runs on many machines
- Test: none. It is a measure of real machines, and the simulator charges only the costs that it is told
- Meanwhile: hold the load back until validators are ready

**Seen.** In [two runs](../power-cut-on-real-machines.md) the silence was 33 and 36 s, and the rate took 30 s or more after that to recover. No receipt was lost.

**Cause.** Each validator runs about 70 cuts again in cold code, and then retries flood the doors.

**To try.** Apply logged changes without running cuts again, and open the doors gradually.
