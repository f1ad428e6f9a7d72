/**
 * Finds the proof of a source program. It runs at the client and is not trusted: all that it
 * returns has been through the kernel's checker.
 *
 * <p>The passes are {@code lower} (syntax to a draft), {@code flow} (routes and sorts), {@code
 * toll} (tolls and reserves) and {@link tollgate.prover.Assembly} (frames and annotations). {@link
 * tollgate.prover.Search} runs them again, with a rewrite, while no tolls exist and one may help.
 * Last come the refusals of {@code check}.
 */
package tollgate.prover;
