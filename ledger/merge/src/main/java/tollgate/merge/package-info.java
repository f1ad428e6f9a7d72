/**
 * The merge rule: which of a cut's deployments run, judged on their demands alone.
 *
 * <ol>
 *   <li>The order is: those delayed earlier, then one from each lane in turn, from a lane that
 *       rotates with the height. Ids play no part, since users can grind them.
 *   <li>An id seen before is dropped, and an expired one is refused.
 *   <li>The ledger may refuse or delay a claim for its imports and types, or while it is behind.
 *   <li>A purse whose total demand fits its balance is uncontended, and nothing is tracked for it.
 *       On the others, each claim in order reserves its whole demand or nothing.
 *   <li>A claim that does not fit is delayed if the purse's outstanding reserves could cover it,
 *       and otherwise refused. For a few cuts, a purse's oldest such claim delays the later ones.
 *   <li>The queue of delayed claims is bounded, for each purse and in all. Past that, a claim that
 *       lacks funds is refused, one that only waits its turn is accepted, and one that waits for
 *       the ledger is left unjudged.
 * </ol>
 *
 * <p>No program is read or run, and the cost is linear in the claims and the purses they touch.
 */
package tollgate.merge;
