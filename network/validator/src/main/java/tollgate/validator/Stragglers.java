package tollgate.validator;

import java.util.HashMap;
import java.util.Map;
import tollgate.host.Loop;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/**
 * The members who were keeping up, and whom the quorum is now leaving behind, by their own word.
 * Liars can say so too, so all that rests on it is {@linkplain tollgate.validator.pace.Restraint
 * bounded}. One that is dead or silent does not count, nor one that is still on its way back.
 */
final class Stragglers {
  /**
   * So many are slow at any load, and no one waits for them. Twice as many are too many: with those
   * who have caught up and still fetch the receipts that they leapt over, a tenth are not ready.
   */
  private static final double USUAL_SHARE = 0.04;

  /** Each word goes to everyone, from a core that is short. */
  private static final long CHANGE_MICROS = 1_000_000;

  private static final long REPEAT_MICROS = 5_000_000;
  private static final long MEMORY_MICROS = 2 * REPEAT_MICROS;

  private final Loop loop;
  private final Peers peers;
  private final Map<Integer, Long> heardMicros = new HashMap<>();
  private boolean hasKeptUp;
  private boolean hasSaidSo;
  private long saidMicros = Long.MIN_VALUE / 2;

  Stragglers(Loop loop, Peers peers) {
    this.loop = loop;
    this.peers = peers;
  }

  void tick(boolean isServing, boolean isBehind) {
    long now = loop.nowMicros();
    heardMicros
        .entrySet()
        .removeIf(it -> now - it.getValue() > MEMORY_MICROS || isGone(it.getKey()));
    hasKeptUp |= isServing && !isBehind;
    boolean isOne = hasKeptUp && isBehind && peers.isMember();
    long sinceMicros = now - saidMicros;
    if (isOne != hasSaidSo ? sinceMicros >= CHANGE_MICROS : isOne && sinceMicros >= REPEAT_MICROS) {
      hasSaidSo = isOne;
      saidMicros = now;
      Message.Straggling word = new Message.Straggling(isOne);
      onWord(peers.self(), word);
      peers.linked().stream().filter(it -> !isGone(it)).forEach(it -> peers.send(it, word));
    }
  }

  void onWord(int member, Message.Straggling word) {
    if (word.isSo()) {
      heardMicros.put(member, loop.nowMicros());
    } else {
      heardMicros.remove(member);
    }
  }

  /** From 0 while they are 4% of the committee or fewer, to 1 at 8%. */
  double excess() {
    return Math.clamp(heardMicros.size() / (USUAL_SHARE * peers.committee().size()) - 1, 0, 1);
  }

  private boolean isGone(int member) {
    return member != peers.self() && !peers.answers(member, Message.Straggling.KIND);
  }
}
