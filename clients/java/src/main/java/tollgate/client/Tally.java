package tollgate.client;

import java.util.Optional;
import tollgate.crypto.PublicKey;

/** Weighs the answers that different validators give to one question. */
interface Tally<T> {
  void hear(PublicKey validator, T answer);

  /** Whether answers change with the ledger, so that those who differ may yet agree. */
  default boolean asksAgain() {
    return false;
  }

  /** Whether each answer has been verified whole, so that a follower's will do. */
  default boolean isProved() {
    return false;
  }

  Witnesses witnesses();

  /** Whether {@code pruned} takes the word even of validators that are down. */
  default boolean awaitsEveryone() {
    return false;
  }

  /** One that has left may still be the only archive, but it bears out no one else. */
  default void hearFromFormer(PublicKey validator, T answer) {}

  /** A validator has pruned the answer, and may have said where its history goes on. */
  default void hearOfLack(PublicKey validator, Optional<Place> end) {}

  /** The same of a follower, or of one that has left. */
  default void hearOfOutsidersLack(Place end) {}

  /** How many more answers to ask for. With none, the {@link #verdict} is there. */
  int wanted();

  /**
   * What the answers so far come to, if they are enough.
   *
   * @param haveOthersPruned whether the other validators no longer keep the answer
   */
  Optional<T> verdict(boolean haveOthersPruned);
}
