package tollgate.consensus;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import tollgate.consensus.Message.Ask;

/**
 * Asks those who lead, or soon may, whether they are up and willing. The link to one that is paused
 * or cut off looks sound, so each would otherwise cost a timeout of its own.
 */
final class RollCall {
  /** In {@link Patience delays}: for how long a call counts. */
  private static final double LIFE = 2;

  private static final class Call {
    long unheardMicros;
    long askedMicros = Peers.LONG_AGO;
    boolean isAnswered;
    boolean isUnwilling;
  }

  private final Context context;
  private final Patience patience;
  private final BooleanSupplier areWeUnwilling;
  private final Map<Integer, Call> calls = new HashMap<>();

  RollCall(Context context, Patience patience, BooleanSupplier areWeUnwilling) {
    this.context = context;
    this.patience = patience;
    this.areWeUnwilling = areWeUnwilling;
  }

  /** Asks a member, unless it has only just been asked. */
  void call(int member) {
    calls.values().removeIf(call -> !isLive(call));
    Call call = calls.computeIfAbsent(member, _ -> new Call());
    if (patience.hasPassed(1, call.askedMicros)) {
      if (!isLive(call) || context.peers().isHeardSince(member, call.unheardMicros)) {
        call.unheardMicros = context.nowMicros();
      }
      call.askedMicros = context.nowMicros();
      context.peers().send(member, Ask.NEWS);
      if (member == context.self()) {
        call.isAnswered = true;
        call.isUnwilling |= areWeUnwilling.getAsBoolean();
      }
    }
  }

  /** Takes what may be a call, ahead of its answer. */
  void onCalled(int sender) {
    if (areWeUnwilling.getAsBoolean()) {
      context.peers().reply(sender, new Message.Unwilling());
    }
  }

  void onAnswer(int member) {
    calls.getOrDefault(member, new Call()).isAnswered = true;
  }

  void onUnwilling(int member) {
    calls.getOrDefault(member, new Call()).isUnwilling = true;
  }

  boolean hasAnswered(int member) {
    Call call = calls.get(member);
    return call != null && call.isAnswered;
  }

  boolean mayStandIn(int member) {
    Call call = calls.get(member);
    return !isAway(member, 1) && (call == null || !call.isUnwilling);
  }

  /** Whether it is unlinked, or has said nothing for so many delays after a call. */
  boolean isAway(int member, double delays) {
    Call call = calls.get(member);
    return !context.peers().isLinked(member)
        || (call != null
            && isLive(call)
            && patience.hasPassed(delays, call.unheardMicros)
            && !context.peers().isHeardSince(member, call.unheardMicros));
  }

  private boolean isLive(Call call) {
    return !patience.hasPassed(LIFE, call.askedMicros);
  }
}
