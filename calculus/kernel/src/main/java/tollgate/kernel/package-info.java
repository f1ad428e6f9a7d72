/**
 * The core calculus: what the prover writes, the checker checks and the machine runs.
 *
 * <p><b>Whatever waits carries the tokens for everything it can cause.</b> A parked continuation
 * holds a reserve, a message holds its channel's toll, and when they meet the two fund the body. So
 * a proof speaks of one program, and stays true beside any others in any order. The proof is the
 * annotations in the terms: tolls, reserves and the costs of quotes.
 *
 * <p><b>Frames.</b> Variables are slots of a frame, one frame for each activation. A {@link
 * tollgate.kernel.Body}'s frame starts with its captures, and the root's with the header's values.
 * Every binder takes the next free slot, and frees it when its scope ends.
 *
 * <p><b>Activations.</b> An activation walks its process from left to right, paying {@link
 * tollgate.kernel.Steps} from its hand, and then publishes all its effects or, on a fault, none.
 * What is left in hand goes home, as does every stack that was not moved.
 *
 * <p>The records here are plain values that promise nothing. Only a {@code VerifiedProgram} obeys
 * the rules and the {@link tollgate.kernel.Limits}.
 */
package tollgate.kernel;
