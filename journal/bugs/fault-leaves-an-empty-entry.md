# A fault put an entry back behind the empty one, and a gift was paid again

- Ids: `programs4/fault-leaves-empty-entry`
- Status: fixed
- Found by: a model tester, who followed the manual's way to learn that an entry is missing
- Test: [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt)

**How it showed.** A club sent an empty entry, and took the older of the two. A member made that body divide by 0, seemed unknown at the next visit, and got the welcome gift again. A declined direct debit did the same.

**Cause.** The prover took state that a fault puts back to be as it was. But it goes to the back, and the empty entry, which an earlier activation sent, stays.

**Fix.** A call that sends on a name, and takes from it beside that, has state at stake from then on. A draw whose decline would put such a message back is refused.

**Cost.** No other known program is refused. An empty entry that a private contract sends on the call's behalf is not seen.
