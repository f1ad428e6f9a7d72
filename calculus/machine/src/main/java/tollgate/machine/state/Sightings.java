package tollgate.machine.state;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Hash;
import tollgate.machine.value.Stack;

/**
 * The tokens that a cut has written into tables, or taken out of their records. Those in the nodes
 * of a long stack are seen coming, but not going.
 */
final class Sightings {
  /** So many of a purse's tokens came to a table or, if that is negative, left it. */
  record Sighting(Hash purse, Hash table, long tokens) {}

  private List<Sighting> all = new ArrayList<>();

  void note(Hash table, List<Stack.Tokens> runs, int sign) {
    for (int i = 0; i < runs.size(); i++) {
      all.add(new Sighting(runs.get(i).home(), table, sign * runs.get(i).count()));
    }
  }

  List<Sighting> take() {
    List<Sighting> taken = all;
    all = new ArrayList<>();
    return taken;
  }
}
