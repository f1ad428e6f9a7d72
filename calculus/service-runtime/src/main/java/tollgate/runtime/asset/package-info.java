/**
 * Assets other than the token: what has been issued of each, and what each purse has of it.
 *
 * <ul>
 *   <li>Code sees accounts as they were before the cut. So a payment can be drawn or collected, and
 *       a freeze holds, from the next cut on.
 *   <li>An account is opened by the call that first leaves something there, at its payer's expense.
 *       It stays while it has a balance, is a stack's home or is frozen, so going home never needs
 *       room.
 *   <li>After each cut, every touched asset's supply is what its accounts have and hold.
 * </ul>
 */
package tollgate.runtime.asset;
