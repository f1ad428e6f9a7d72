# A censor whose cuts are slow takes over 5 s to replace

- Ids: none
- Status: open
- Found by: a model developer, in the simulator and on four real validators
- Test: [`BrakeTest.andWithinFiveSeconds`](../../network/consensus/src/test/java/tollgate/consensus/BrakeTest.java) is expected to fail
- Exposed: validators that are short of CPU, under a lying leader
- Meanwhile: wait; give validators spare cores

**How it shows.** Such a leader [is now replaced](brake-shields-a-lying-leader.md), but after 5.4 to 7.5 s in the simulator. A real liar that keeps within what voters allow lasted 13.3 and 17.5 s, against voters that each shared one core with much other work.

**Cause.** A cut counts against its leader only once it is final, and up to six are under way. The real runs were not traced. By reading, `Patience` also stretches every wait up to four times while cores are busy, and the leader decides that too.

**To try.** Judge a cut when it comes. Stretch the wait for a block only by what the slower pace adds to it.
