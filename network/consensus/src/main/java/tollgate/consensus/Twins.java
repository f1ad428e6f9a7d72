package tollgate.consensus;

import java.lang.System.Logger.Level;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The keys that run in two places. Such a validator can vote twice, and so counts as a liar. */
final class Twins {
  private static final System.Logger LOG = System.getLogger(Twins.class.getName());
  private static final long MEMORY_MICROS = 60_000_000;

  private final Context context;
  private final Runnable onOwn;
  private final long[] noticedMicros;
  private final long[] loggedMicros;

  /** When each peer last said that we have a twin. */
  private final long[] toldMicros;

  /** {@code onOwn} hears of each sign that our own key is one. */
  Twins(Context context, Runnable onOwn) {
    this.context = context;
    this.onOwn = onOwn;
    noticedMicros = new long[context.committee().size()];
    Arrays.fill(noticedMicros, Peers.LONG_AGO);
    loggedMicros = noticedMicros.clone();
    toldMicros = noticedMicros.clone();
  }

  List<Integer> current() {
    return recentIn(noticedMicros).boxed().toList();
  }

  /** Two processes take turns to link to us under a peer's key. The one that now has is told. */
  void onSeen(int peer) {
    notice(peer, "validator " + peer + "'s", "two processes link to this validator with it");
    context.peers().send(peer, new Message.Twin());
  }

  /** Believed from more peers than can lie. */
  void onTold(int peer) {
    toldMicros[peer] = context.nowMicros();
    if (recentIn(toldMicros).count() > context.committee().faultsMax()) {
      // Or one liar could go on from what honest peers said, after the twin has gone.
      Arrays.fill(toldMicros, Peers.LONG_AGO);
      onOwn("its peers are linked to by two processes");
    }
  }

  void onOwn(String evidence) {
    notice(context.self(), "this validator's own", evidence);
    onOwn.run();
  }

  private void notice(int member, String whose, String evidence) {
    noticedMicros[member] = context.nowMicros();
    if (context.microsSince(loggedMicros[member]) > MEMORY_MICROS) {
      loggedMicros[member] = context.nowMicros();
      LOG.log(
          Level.ERROR,
          "TWIN: %s key runs in two places: %s. Neither votes once it knows, so stop one of them"
              .formatted(whose, evidence));
    }
  }

  private IntStream recentIn(long[] micros) {
    return IntStream.range(0, micros.length)
        .filter(member -> context.microsSince(micros[member]) < MEMORY_MICROS);
  }
}
