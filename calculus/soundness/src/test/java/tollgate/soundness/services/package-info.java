/**
 * Tests that services keep their promises: a call stays within its three constants, is all or
 * nothing, and makes and loses no token.
 *
 * <p>A {@code ProgramGenerator} writes reckless services and blocks, with the least constants that
 * the checker accepts, and an {@code UpgradeGenerator} their next code. A {@code Story} runs them
 * on the real evaluator, in a {@code Market}, and on the {@code Model}, which shares only the terms
 * and their prices with it.
 */
package tollgate.soundness.services;
