package tollgate.machine;

import tollgate.codec.Hash;
import tollgate.machine.edition.Gate;
import tollgate.machine.state.Directory;
import tollgate.machine.state.Run;
import tollgate.machine.state.State;
import tollgate.machine.state.Term;
import tollgate.machine.state.Term.Placeholder;
import tollgate.machine.state.Term.Placeholder.Subject;

/**
 * The labels of retired programs. No other code may ever take one, since a caller who has read the
 * program may look it up again by name.
 */
final class KeptLabels {
  private static final Gate OUTLAST_RETIREMENT = Gate.since(8);

  private KeptLabels() {}

  static boolean has(Hash publisher, String label, State state) {
    return state.edition().has(OUTLAST_RETIREMENT)
        && state.directory().placeholder(subjectOf(publisher, label)) != null;
  }

  /** Removes a published name, and keeps its label. */
  static void withdraw(Term.Published published, Run run, CutContext cut) {
    State state = cut.state();
    if (!cut.has(OUTLAST_RETIREMENT)) {
      state.remove(published);
      return;
    }
    Subject label = subjectOf(published.name().owner().deployer(), published.label());
    if (state.directory().countFreeLabel(cut.tariff().freeLabelsMax())) {
      state.remove(published);
      state.add(new Placeholder(state.takeSerial(), label, 0));
    } else {
      cut.deposits().replace(published, new Placeholder(state.takeSerial(), label, 1), run);
    }
  }

  private static Subject subjectOf(Hash publisher, String label) {
    return Subject.label(Directory.labelKey(publisher, label));
  }
}
