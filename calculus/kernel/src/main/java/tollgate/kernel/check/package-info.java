/**
 * The trusted kernel: it turns bytes into a {@link tollgate.kernel.check.VerifiedProgram} or a
 * {@link tollgate.kernel.check.Refusal}. {@code calculus/kernel/README.md} gives the rules and why
 * they hold.
 *
 * <p>Each body of a program is checked once, on its own, against the hand that it will start with.
 * There is no search and no state. Each node costs a bounded amount of work, every walk keeps its
 * own stack, and arithmetic that overflows is a refusal.
 *
 * <p>Read in this order: {@code Checker} (the bodies), {@code Processes}, {@code Expressions} and
 * {@code Patterns} (the rules), {@code Frame} (variables and stacks), {@code TokenCount} (tokens),
 * and {@code Known} and {@code Size} (what is known of a value).
 */
package tollgate.kernel.check;
