/**
 * Finds the tolls, reserves and costs that make a draft a proof.
 *
 * <ol>
 *   <li>{@code Billing} lists what each activation pays for, with the sizes that the checker will
 *       know there. It follows the checker's rules, but not its code: the checker must stay small
 *       and free of search, and this side may be wrong at no risk.
 *   <li>{@code Cycles} finds the contracts that can set themselves off.
 *   <li>{@code Measures} guesses, from the guards on those cycles, the sizes that a toll may depend
 *       on, and carries the guesses back to whoever pays. A useless guess gets the coefficient 0.
 *   <li>{@code Needs} writes the checker's inequalities, and {@code LinearProgram} solves them.
 *       Only cycles bring unknowns, so most programs need no solver.
 * </ol>
 */
package tollgate.prover.toll;
