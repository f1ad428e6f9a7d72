# One tiny leap put a snapshot off by ten seconds

- Ids: none
- Status: fixed
- Found by: its test, which failed when an unrelated change shifted the simulator's schedule
- Test: [`LeapsTest.trueButTinyLeapsDoNotKeepOneFromASnapshot`](../../tools/sim/src/test/java/tollgate/sim/stories/LeapsTest.java)

**Seen.** A validator that was a thousand heights behind, and was served only true but tiny leaps, had its snapshot after 23 to 29 s on five seeds. The test allows 25.

**Cause.** A snapshot is put off while leaps take an eighth off the gap. The first leap had no gap to beat, so it always counted, however short it was and however late it came.

**Fix.** The first counts only if it lands near the present, or passes over as much time as it was awaited. The same five seeds now take 18 s. The test is unchanged.
