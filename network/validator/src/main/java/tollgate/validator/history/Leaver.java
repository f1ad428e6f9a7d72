package tollgate.validator.history;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** One whom no link reaches, but who may hold history: a former member, or a named source. */
public interface Leaver {
  /** Fit for a file's name, and the same in every epoch. */
  String name();

  /** One that left many handovers ago is most likely gone. */
  boolean isRecent();

  /** Whether the config names it as a source, which says that it is not gone. */
  boolean isNamed();

  /** Whether something runs at its address, but the last try could not make a secure connection. */
  boolean failsHandshake();

  /**
   * Asks for unchecked records, from the highest that it has in a gap down, and answers once, on
   * the loop. The list is empty if it has none of those, and absent if it did not say.
   */
  void fetch(Gap wanted, Duration silenceMax, Consumer<Optional<List<CutRecord>>> answer);
}
