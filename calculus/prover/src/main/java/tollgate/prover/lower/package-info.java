/**
 * From the syntax tree to a draft: resolves scopes, removes sugar, and writes the system channels
 * out as ordinary code.
 *
 * <p>Lowering also carries out the {@link tollgate.prover.lower.Rewrites} that a failed search for
 * tolls asks for. None of them changes what a program computes, and none adds a test of funds.
 */
package tollgate.prover.lower;
