/**
 * Rules 3, frozen as release 0.3.0 ran them. They serve a network of that release until it
 * switches, and nothing else. Their faults are kept on purpose: every result must stay the same to
 * the byte, which the replay tests check against what the release itself produced.
 *
 * <p>This module holds only what the current rules do differently. It shares values, primitives,
 * the checker, the merge and the store with them. Delete it once no supported upgrade starts here.
 */
package tollgate.rules3;
