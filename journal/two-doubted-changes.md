# Two changes of 0.4.0 that seemed to gain nothing

Runs on real machines confirmed neither `a0ece5b4` nor `0fc48bb9`, so each was measured by itself, on one busy machine of 32 cores.

## No grace for a new leader that leaves blocks out: kept

`a0ece5b4` lives on in `Neglect.leavesOut`. The other variant puts back the 3 s in which a new leader is not judged.
Four real validators had ten payments a second. The leader was paused for 1.2 s, and its successor took no blocks.

| Longest silence | With the change | With the grace |
|---|---|---|
| Real processes, four tries, at a load average of 58 to 70 | 2.53, 2.54, 2.75, 2.90 s | 2.87, 2.93, 3.05, 3.12 s |
| `LyingLeaderTest.aCensorGetsNoGraceForBeingNew`, longest wait, three seeds | 2.53 s | 2.77 s |

It gains about 0.3 s, and is one condition fewer. Without it an objection ends the term, and spends the victim's turn to object.

The successor's `Picker` was patched for this. With the real lie `censor`, both variants gave 1.3 to 1.8 s, and no one had to accuse the liar: it does not keep its term that long.
That may be why real runs never showed the gain.

## Checking only new keys at a handover: kept, and its cache is gone

The static cache of decompressed keys was removed earlier. Decompressing 300 takes 8 to 13 ms, which is all that it could save each time.

The rest of `0fc48bb9` verifies only new members' proofs. For 300 members with one new, that takes 2 to 22 ms of CPU, against 404 to 557 ms for all. Every cut waits for it. That was measured in one process with real keys, not in a handover.
