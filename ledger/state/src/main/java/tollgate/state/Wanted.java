package tollgate.state;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Hash;
import tollgate.protocol.Import;

/**
 * An {@link Import} as the ledger looks it up. Any thread may make it.
 *
 * @param key see {@link Imports#keyOf}
 */
record Wanted(Hash key, Hash pin) {
  static List<Wanted> allOf(List<Import> imports) {
    if (imports.size() <= 1) {
      return imports.isEmpty() ? List.of() : List.of(of(imports.getFirst()));
    }
    List<Wanted> all = new ArrayList<>(imports.size());
    imports.forEach(each -> all.add(of(each)));
    return List.copyOf(all);
  }

  private static Wanted of(Import wanted) {
    return new Wanted(Imports.keyOf(wanted.name()), wanted.pin());
  }
}
