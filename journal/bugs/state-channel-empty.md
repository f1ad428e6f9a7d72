# A channel that holds messages is listed as empty

- Ids: `commands/state-channel-empty`, `clients/state-channel-late-name`
- Status: fixed
- Found by: two model testers
- Test: [`ContentsTest`](../../ledger/state/src/test/java/tollgate/state/ContentsTest.java)

**How it showed.** `state --channel pot` listed nothing after an upgrade. So did a channel whose first message went through a parameter, and one whose send had an emoji earlier in its line.

**Cause.** A channel was known by the word at which its oldest message was sent, and a column was taken for an index in UTF-16 units.
Only as many names were tried as the source declares, though a loop makes more.

**Fix.** `Spellings` follows the names that the first activation makes through the code, so such a channel is known by any send on it, whoever sent what waits there.
For a name that is made later or in a branch, each message that was sent by the word is listed, and all of them if the oldest was.
A stranger's messages on a name computed from a published one, such as `@[c]`, showed as rows of `c`'s state. They are now left out.

**Cost.** Each page walks the program once.
