package tollgate.validator.feed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import tollgate.host.Host;

/**
 * Chooses whom a follower asks for cuts: the first two sources that have not failed it lately. One
 * that has failed rests, and is then asked beside the others until it has served again.
 */
final class Sources {
  static final long FAILURE_REST_MICROS = 5_000_000;
  static final long LIE_REST_MICROS = 60_000_000;

  /** A trusted source counts two, and one on trial counts one. */
  private static final int WEIGHT_WANTED = 4;

  private final Host host;
  private final long[] restedMicros;
  private final BitSet onTrial = new BitSet();
  private final BitSet liars = new BitSet();

  /** Those that let it stall, and have not been first with a cut since. They may be fed by us. */
  private final BitSet echoes = new BitSet();

  Sources(Host host, int count) {
    this.host = host;
    this.restedMicros = new long[count];
    Arrays.fill(restedMicros, Long.MIN_VALUE);
  }

  /** Those that are worth asking, the preferred first. No one rests if all would, but liars. */
  List<Integer> usable() {
    long now = host.loop().nowMicros();
    List<Integer> awake = linked().filter(it -> restedMicros[it] <= now).boxed().toList();
    return awake.isEmpty() ? linked().filter(it -> !liars.get(it)).boxed().toList() : awake;
  }

  /** Those that are linked, and are not resting for a lie. */
  List<Integer> honest() {
    long now = host.loop().nowMicros();
    return linked().filter(it -> !liars.get(it) || restedMicros[it] <= now).boxed().toList();
  }

  int count() {
    return restedMicros.length;
  }

  List<Integer> chosen() {
    List<Integer> chosen = new ArrayList<>();
    int weight = 0;
    for (int source : usable()) {
      if (weight < WEIGHT_WANTED) {
        chosen.add(source);
        weight += onTrial.get(source) ? 1 : 2;
      }
    }
    if (chosen.stream().allMatch(echoes::get)) {
      usable().stream().filter(it -> !echoes.get(it)).findFirst().ifPresent(chosen::add);
    }
    return chosen;
  }

  void onStall() {
    for (int source : chosen()) {
      echoes.set(source);
      onFailure(source);
    }
  }

  void onServedFirst(int source) {
    echoes.clear(source);
    onServed(source);
  }

  void onServed(int source) {
    onTrial.clear(source);
    liars.clear(source);
  }

  /** It is silent, late, or lacks what is wanted. */
  void onFailure(int source) {
    rest(source, FAILURE_REST_MICROS);
  }

  void onLie(int source) {
    liars.set(source);
    rest(source, LIE_REST_MICROS);
  }

  /** Each source's part, in their order. */
  List<SourceState> states() {
    List<Integer> chosen = chosen();
    return IntStream.range(0, restedMicros.length).mapToObj(it -> stateOf(it, chosen)).toList();
  }

  private SourceState stateOf(int source, List<Integer> chosen) {
    if (liars.get(source)) {
      return SourceState.LIED;
    }
    if (onTrial.get(source) || !host.network().isLinked(source)) {
      return SourceState.FAILING;
    }
    return chosen.contains(source) ? SourceState.FEEDING : SourceState.SPARE;
  }

  private void rest(int source, long micros) {
    onTrial.set(source);
    restedMicros[source] = Math.max(restedMicros[source], host.loop().nowMicros() + micros);
  }

  private IntStream linked() {
    return IntStream.range(0, restedMicros.length).filter(host.network()::isLinked);
  }
}
