/**
 * Bounds the loops whose progress the checker cannot see: those that wait for a date, take strides
 * of a parameter's length, drain a stack, or set a timer again when a deadline has moved.
 *
 * <p>Each gets a <b>countdown</b>: one more field in its message, which starts at the number of
 * turns that the loop can take and falls by one on each. That is a loop which the checker knows.
 * The number is a formula of the arguments, worked out at acceptance.
 *
 * <p>{@code Survey} finds what each send carries and under which guards, {@code Countdowns} shows
 * that a guard fails before its countdown ends, and {@code Edits} writes the fields in. Nothing
 * trusts this argument. Were it wrong, the program would fault, and still spend only what it drew.
 */
package tollgate.prover.turns;
