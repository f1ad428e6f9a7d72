/**
 * Refuses the constructs by which a plain contract is known to lose tokens or answer wrongly.
 * {@link tollgate.prover.check.Checks} has the list, and calculus/prover/README.md the rules.
 *
 * <p>No proof depends on them and validators do not run them, but users' money does: what they miss
 * is deployed.
 *
 * <p><b>This package is frozen.</b> Add no finer analysis, and teach it no new feature: services
 * need none of it. Close a hole by refusing its construct. See journal/blunt-rules.md.
 */
package tollgate.prover.check;
