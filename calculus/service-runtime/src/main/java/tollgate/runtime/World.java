package tollgate.runtime;

import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.Tariff;
import tollgate.machine.value.Fault;

/** The rest of the ledger, as it was before a cut. */
@FunctionalInterface
public interface World {
  long balance(Hash address);

  /** Whether paying an address would open no purse. */
  default boolean hasPurse(Hash address) {
    return balance(address) > 0;
  }

  default long heldByPlainContracts(Hash home) {
    return 0;
  }

  /**
   * A hint that what these services have and are owed will be asked for, and their heirs' purses.
   */
  default void prefetch(List<Hash> addresses, List<Hash> heirs) {}

  /** Whether a plain contract is published under a label. */
  default boolean hasLabel(Hash publisher, String label) {
    return false;
  }

  /**
   * Why the machine would not take a message, or null if it will.
   *
   * @param earlier how many this cut has for it already
   * @param ticks takes the work of finding out, beyond the price of a message
   */
  default @Nullable Fault whyNot(Letter letter, int earlier, LongConsumer ticks) {
    return new Fault(Fault.Reason.NO_CONTRACT, "that name has retired");
  }

  /** Whether the machine has yet to take up so many messages that a service should send no more. */
  default boolean mustWaitToSend(Hash service) {
    return false;
  }

  /** When the oldest queued call in a {@linkplain Services#linesOf line} became final, or never. */
  default long awaitedSinceMs(Hash line) {
    return Long.MAX_VALUE;
  }

  /** The same among all queued calls. */
  default long awaitedSinceMs() {
    return Long.MAX_VALUE;
  }

  /** As {@link tollgate.machine.Elsewhere#earliestMs}. */
  default long earliestMs() {
    return 0;
  }

  /** What is left of the capacity. It is negative past that. */
  default long freeBytes() {
    return Tariff.CAPACITY_BYTES_MAX;
  }
}
