/**
 * The trusted rules of services and {@code atomic} blocks. {@code calculus/kernel/README.md} says
 * why they hold.
 *
 * <p>Each routine is walked once, after those that it calls. The walk gives each term a type, and
 * adds up what it costs. Nothing is known of a path but the types of its locals.
 *
 * <p>Read in this order: {@code DirectChecker} (the routines), {@code Declarations}, {@code
 * TermRules}, {@code PrimitiveRules}, {@code TableRules} and {@code CallRules} (the rules), {@code
 * Scope} (what a routine may do), {@code Tally} (its cost) and {@code Types}.
 */
package tollgate.kernel.service.check;
