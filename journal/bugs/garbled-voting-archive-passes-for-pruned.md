# A voting archive whose answer a proxy garbles passes for pruned

- Ids: none
- Status: fixed
- Found by: a model, fixing [the same for a follower](archive-cut-short-passes-for-pruned.md)
- Test: both clients run [the table of inquiries](../../vectors/inquiries.txt), whose rows with `false-answer` show it

**Cause.** A validator that gives a `false-answer` is taken for a liar, and the others' `pruned` stands. It was not run on real processes.

**Failed attempt.** We counted it as one that may keep the answer. Five tests failed, since a liar who plays the archive then hid `pruned` for good, and held up readers of what the others keep.

**Fix.** A read asks once more of whoever has answered it falsely. An archive that was killed in mid-answer is then unreachable, and is waited for as any other. Two false answers to one read still make a liar.
The node cannot frame the answer instead: a proxy that speaks HTTP/1.0 takes no chunks, and the length is not known beforehand.

**Cost.** One more request for each liar, in a read that the others cannot answer.
