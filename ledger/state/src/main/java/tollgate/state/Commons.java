package tollgate.state;

import tollgate.state.store.Store;

/** The parts of the state that every version of the rules keeps in the same way. */
public record Commons(Store store, JudgedIds judged, ProgramTable programs) {
  Commons(Store store) {
    this(store, new JudgedIds(store), new ProgramTable(store));
  }
}
