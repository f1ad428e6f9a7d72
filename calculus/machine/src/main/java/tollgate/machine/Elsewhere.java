package tollgate.machine;

import java.util.Collection;
import java.util.List;
import java.util.function.LongConsumer;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.machine.value.Fault;

/** What services share with the machine, once they have had their part of a cut. */
public interface Elsewhere {
  /** A ledger without services. */
  Elsewhere NOTHING = new Elsewhere() {};

  /** A new purse, whose deposit has been debited. The machine keeps that until the purse closes. */
  record OpenedPurse(Hash address, Hash deployment, Hash payer, long tokens) {}

  /** One view of one service, as this cut's calls have left it. */
  interface View {
    /** The ticks that it declares. */
    long ticks();

    /**
     * It may throw a {@link Fault}. In any case it reports the steps that it took, and its ticks
     * beyond those declared.
     */
    Data run(List<Data> arguments, LongConsumer steps, LongConsumer moreTicks);
  }

  /**
   * Finds a view, or throws a {@link Fault}.
   *
   * @param key a service's id, or the {@link tollgate.machine.state.Directory#labelKey} of its name
   * @param loading takes the ticks of loading the service, before that is done
   */
  default View view(Hash key, String name, LongConsumer loading) {
    throw new Fault(Fault.Reason.NO_CONTRACT, "there is no such service");
  }

  /**
   * How many of the cut's first deployments must start: services' messages, and any before them.
   */
  default int letters() {
    return 0;
  }

  /** The time by which a deployment that starts in this cut ranks among deadlines. */
  default long acceptedMs(Hash deployment, long cutMs) {
    return cutMs;
  }

  /** For how many slices a deployment that starts in this cut stays prompt. */
  default int slicesOf(Hash deployment) {
    return 1;
  }

  /** No code sees an earlier time. Rules 8 let later calls pass those that they left queued. */
  default long earliestMs() {
    return 0;
  }

  /**
   * The time of the oldest call that may reach plain contracts and waits for a later cut, or never.
   */
  default long awaitedSinceMs() {
    return Long.MAX_VALUE;
  }

  /** The time of the first cut at or after a time, of those that calls have had to wait through. */
  default long firstCutFrom(long timeMs, long cutMs) {
    return cutMs;
  }

  /** Under rules 8: when the oldest queued call to a signer's programs became final, or never. */
  default long awaitedSinceMs(long signer) {
    return Long.MAX_VALUE;
  }

  /** What services and purses take of the capacity, but for {@link #openedPurses}. */
  default long keptBytes() {
    return 0;
  }

  default boolean hasLabel(Hash publisher, String label) {
    return false;
  }

  /** The tokens in services whose home is a purse. */
  default long held(Hash purse) {
    return 0;
  }

  /** Whether a purse is open because of what services hold for it, or have just sent home. */
  default boolean keepsOpen(Hash purse) {
    return false;
  }

  /** What this cut's services paid to a purse, less what they took from it. */
  default long moved(Hash purse) {
    return 0;
  }

  /** The purses that they may have left with nothing. */
  default Collection<Hash> drainedPurses() {
    return List.of();
  }

  default Collection<OpenedPurse> openedPurses() {
    return List.of();
  }
}
