package tollgate.state;

import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;

/** The parts of the state that every version of the rules keeps in the same way. */
public record Commons(Store store, JudgedIds judged, ProgramTable programs) {
  static Commons open(Store store) {
    JudgedIds judged = new JudgedIds(store);
    store.forEach(RecordKind.JUDGED_IDS, judged::restore);
    ProgramTable programs = new ProgramTable(store);
    programs.restore();
    return new Commons(store, judged, programs);
  }
}
