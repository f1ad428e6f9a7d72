# Keys of a past committee can deceive a client with an old network file

- Ids: K31
- Status: no fix
- Found by: a model, reading the records of 0.6.0
- Test: [`HandoverTest`](../../clients/java/src/test/java/tollgate/client/HandoverTest.java)

**Seen.** A quorum of retired keys deceives a client with an old file. 102 keys of any past committee forge a short receipt for one who does not know the window.

**Cause.** A client trusts the committee of its file. See [network/README.md](../../network/README.md), [docs/promises.md](../../docs/promises.md).

**Why there is no fix.** A quorum of the file's committee can sign, byte for byte, a history in which it never handed over. If the others have shut down, the client sees just what it would see if that history were true and they had crashed, and then it must believe it. So only knowledge from outside tells the two apart: a newer file. Keys that evolve would not help, since whoever can keep a key can keep its old state. The test is marked as expected to fail.

**Weighed in 0.9.0.** A period of trust for network files would stop every client of a network whose committee has not changed, unless the file renewed itself, and it renews from the very keys that are in doubt. It helps only where old keys stay honest for that period, which nothing here enforces.
A running client follows handovers every 10 s, and `committee follow` saves them.

**Narrowed in 0.9.0.** A command verified a handover and forgot it as it ended, so the retired keys could deceive every later one. It now saves what it has verified in its network file ([`MissedHandoverTest`](../../tools/cli/src/test/java/tollgate/cli/network/MissedHandoverTest.java)). That leaves a user who has run no command since the change, a read-only file, one whose addresses the save would change, and a library that restarts: it is given a file's text, and owns no file. If a fork's other branch had a handover, more files may now hold it, and must be replaced.

**A bug of that change,** which a model tester found (`command-saves-over-its-routes`). A user's file named routes of their own. After a handover, `balance` saved the certified addresses over them, and every later command said "no validator answers". A command now leaves the file alone if saving would change the API address of a validator that stays. The same test covers it.
