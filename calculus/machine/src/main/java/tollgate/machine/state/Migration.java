package tollgate.machine.state;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.HashIndex;
import tollgate.machine.edition.Edition;
import tollgate.machine.value.Stack;
import tollgate.machine.value.Value;

/**
 * Brings the machine's records from rules 3 to the current rules. It reads the terms in their old
 * layout, puts them in a new state, and stores that afresh.
 */
public final class Migration {
  /** The version of the records that rules 3 wrote. */
  static final int RULES_3_LAYOUT = 1;

  private Migration() {}

  /** The records to write, and with no value those to remove. */
  public static Map<Hash, @Nullable Written> fromRules3(Iterable<byte[]> records) {
    Rules3Records old = new Rules3Records(records);
    State state = new State(Edition.RULES_4, RecordSource.of(Map.of()), 0);
    state.beginAt(old.counters().nextSerial());
    old.terms().forEach(term -> state.load(term, Stack.EMPTY));
    if (old.reserved().tokens() > 0) {
      var owed = new Term.Placeholder(state.takeSerial(), Term.Placeholder.Subject.OWED, 0);
      state.load(owed, old.reserved());
    }
    state.indexNames();
    // Rules 3 dropped nothing that went out of reach after its own run, so every name is suspect.
    for (References.Key name : state.references().takeChanged()) {
      state.add(new Term.Suspect(state.takeSerial(), name));
    }
    state.commit();
    Map<Hash, Long> held = new TreeMap<>();
    old.terms().forEach(term -> term.stacks().forEach(stack -> count(stack, held)));
    count(old.reserved(), held);
    HashIndex purses = new HashIndex(held.size());
    held.keySet().forEach(purses::number);
    state.held().change(purses, held.values().stream().mapToLong(it -> it).toArray(), 0);
    // Nothing was paid for what rules 3 kept. Callers pay as they rewrite it.
    long units = old.terms().stream().mapToLong(Term::units).sum();
    Counters was = old.counters();
    Counters counters =
        new Counters(
            state.nextSerial(),
            was.spent(),
            was.reductions(),
            was.pairings(),
            new Usage(units, units),
            was.pacing());
    Map<Hash, @Nullable Written> changes = new HashMap<>();
    old.keys().forEach(key -> changes.put(key, null));
    changes.putAll(state.finish(counters));
    return changes;
  }

  /**
   * Adds the index that rules 5 keeps of tasks. It goes a run at a time, so that memory stays
   * small.
   *
   * @param write stores changed records where {@code records} finds them
   */
  public static void fromRules4(
      RecordSource records, Consumer<Map<Hash, @Nullable Written>> write) {
    State state = new State(Edition.RULES_5, records, 0);
    for (Run run : state.agenda().runs()) {
      state.begin();
      state.agenda().queues().traceAll(run);
      write.accept(state.finish(state.counters()));
    }
  }

  private static void count(Stack stack, Map<Hash, Long> byHome) {
    for (Value run : stack.runs()) {
      byHome.merge(((Stack.Tokens) run).home(), run.tokens(), Long::sum);
    }
  }
}
