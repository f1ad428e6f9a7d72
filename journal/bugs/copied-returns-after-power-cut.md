# A power cut brought back the mark of a copied folder

- Ids: `record4/copied-returns-after-power-cut`
- Status: fixed
- Found by: a model tester
- Test: none: the suite cannot cut a real folder's power, so only the tester's script shows it

**How it showed.** A validator was moved with its data, and voted for 25 s. After a power cut everywhere, with one of four left off, it waited for that one and the network stalled.

**Cause.** The deletion of `copied` was never synced. The tester's random run also showed [a wiped folder taken for a copy](wiped-folder-seems-copied.md).

**Fix.** The deletion is synced.
