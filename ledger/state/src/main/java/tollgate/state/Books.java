package tollgate.state;

import tollgate.state.store.Store;

/**
 * The parts of the state. Each keeps what it needs at hand, and writes its records to the store.
 */
record Books(
    Store store,
    Machine machine,
    JudgedIds judged,
    DelayedQueue delayed,
    CarriedRuns carried,
    ProgramTable programs) {

  Books(Store store, Machine machine) {
    this(
        store,
        machine,
        new JudgedIds(store),
        new DelayedQueue(store),
        new CarriedRuns(store),
        new ProgramTable(store));
  }
}
