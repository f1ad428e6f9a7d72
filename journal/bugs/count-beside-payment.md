# `count` of an item depends on the order of `|`

- Ids: `break-programs/count-beside-payment-is-zero`
- Status: fixed
- Found by: a model tester, who was set on the first fixes
- Test: [the story `counted-items.txt`](../../calculus/machine/src/test/resources/scenarios/counted-items.txt)

**How it showed.** One branch paid 1,000, and a branch beside it certified "paid 0". No release had this: [an earlier fix](count-of-item-too-early.md) brought it.

**Cause.** The count came before a `|` only if a part was sure to use the item.

**Fix.** It also does if an earlier part may take the item. If that would put it before a test of whether the item is there, the program is refused.

**Cost.** None.
