package tollgate.node.link;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import tollgate.crypto.Committee;
import tollgate.protocol.Handover;

/**
 * What passes between epochs, which share no link. A member whose hello is of an epoch that has
 * ended is sent that epoch's handover, in the place of a link.
 *
 * @param onHeard takes what a peer sent us in that place, unverified, on the loop
 * @param onFarewell takes a linked peer that says it has moved on without us, on the loop
 */
public record Tidings(List<Handover> handovers, Consumer<byte[]> onHeard, IntConsumer onFarewell) {
  static final Tidings NONE = new Tidings(List.of(), _ -> {}, _ -> {});

  /** A lineup of the largest size, with its checkpoint and certificate. */
  static final int BYTES_MAX = 1_536 << 10;

  /** From a caller, who may be anyone. It holds a lineup of some hundreds. */
  static final int UNASKED_BYTES_MAX = 128 << 10;

  /** Each costs a signature check, which a stranger can ask for. */
  private static final int EPOCHS_MAX = 16;

  Optional<byte[]> answerTo(Hello hello, byte[] certificate, Committee present) {
    if (present.indexOf(hello.identity()).isEmpty()) {
      return Optional.empty();
    }
    return handovers.reversed().stream()
        .limit(EPOCHS_MAX)
        .filter(ended -> hello.isSignedIn(present.at(ended.last().height()), certificate))
        .findFirst()
        .map(ended -> Handover.toBytes(List.of(ended)));
  }
}
