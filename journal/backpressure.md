# Backpressure from execution

**The problem.** Model testers found several ways to make a cut take seconds. Each took the whole network out for good, and not only while it lasted. Cuts came every 50 to 400 ms whatever they cost:
the picker bounded only bytes, the pace slowed at most fourfold, and due timers hurried empty cuts. Once 128 cuts behind, a leader took no block, so a switch to mended rules could not get in either.

**The rule** is `Backpressure`. While four final cuts are unrun, here and by a quorum, and one has been final for 2 s, a validator proposes nothing, notarizes nothing and skips no one. It still votes to finalize.

| Option | Verdict |
|---|---|
| End a cut by the clock | Validators would drift |
| Go by the certified height alone | It would deadlock, since a missed checkpoint vote is never repeated. Not built |
| Go by one's own height alone | A slow leader, or one that is catching up, would hold everyone up. Not built |
| Allow 32 cuts, as first proposed | With cuts of 2 s that is a standing wait of 64 s, and a returning validator is ready only within 20 cuts of the tip. Not built |
| Age a cut by its own time | A leader chooses that. The age is measured on the monotonic clock, from when the cut was final here |
| Stop the pacemaker's clocks, but still skip a leader that resigns | Faster validators would make leader after leader resign, and after six failed terms cuts are empty. Not built |

**Measured,** in the simulator, with every cut taking 2 s (`DearCutsTest`). Without the rule the 64 cuts that delivery allows were always waiting, and neither a switch of rules nor a change of committee got in.
With it 13 validators ordered 13 cuts before it took hold, ran those in 20 s, and then stayed 4 ahead with no change of leader. The waits that were read were 12 to 24 s.

**A wrong guess.** The first test sent everything to one door of 13, and only 67 payments of 400 were served. That looked like lost blocks. It was the door: under a backlog each keeps only its own small part of the room. The test now uses all doors.

**What it costs.** Finality now waits for execution. With a third of the validators over 2 s behind, short receipts stop as full ones do. No frame or format changes. It works once over a third have it.

**What is left.**
- The cuts of the first 2 s are ordered before anyone can know that they are dear.
- Validators are `stale` between cuts that take over 5 s. A switch of rules does not pass the door, so that does not stop it.
- A leader is blamed for leaving blocks out only while cuts come steadily. So while cuts take over a second, a liar can [censor for its whole term](bugs/leader-leaves-out-a-lane.md). This is by reading.
