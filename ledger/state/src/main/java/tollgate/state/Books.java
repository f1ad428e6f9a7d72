package tollgate.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tollgate.codec.Hash;
import tollgate.machine.Accepted;
import tollgate.machine.Bookings;
import tollgate.machine.Machine;
import tollgate.machine.Publication;
import tollgate.machine.Purses;
import tollgate.machine.Rules;
import tollgate.protocol.Call;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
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

  Bookings bookings(Rules rules, Checkpoint last) {
    return machine.bookings(rules, purses(), last.supply().genesis());
  }

  /** A cut's balances are written after the machine has run it, so these are from before it. */
  private Purses purses() {
    return new Purses() {
      @Override
      public long count() {
        return store.purseCount();
      }

      @Override
      public boolean contains(Hash address) {
        return store.balance(address) > 0;
      }
    };
  }

  Optional<Publication> published(Name name) {
    return machine.published(name.publisher(), name.label());
  }

  /** For a call whose imports the merge has found. */
  Accepted toAccepted(Hash id, Candidate candidate) {
    Call call = candidate.call();
    List<Publication> imports = new ArrayList<>(call.intent().imports().size());
    for (Import wanted : call.intent().imports()) {
      imports.add(published(wanted.name()).orElseThrow());
    }
    return new Accepted(
        id, call.instance(), imports, call.parties().signers(), candidate.booking());
  }
}
