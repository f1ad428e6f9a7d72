package tollgate.machine.state;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.primitive.Meter;
import tollgate.machine.value.Author;
import tollgate.machine.value.Bundle;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Name;
import tollgate.machine.value.Quoted;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Value;

/**
 * The other deployments that a term refers to, by their names and quotes. A name weighs little, but
 * reading it loads its whole program. So this is limited in a term, and weighs in its page.
 */
public final class ForeignCode {
  /** The work of loading 128 KiB of different programs. */
  static final long TICKS_MAX = 1 << 20;

  private static final int NODE_TICKS = 2;

  private final long own;
  private @Nullable Set<Long> authors;
  private @Nullable Set<Hash> programs;
  private long ticks;
  private long nodes;

  private ForeignCode(long own) {
    this.own = own;
  }

  /** Faults if an author may not put these values in one term. */
  public static void check(Rope values, Author author, Meter meter) {
    if (!values.holdsCode()) {
      return;
    }
    ForeignCode found = new ForeignCode(author.serial());
    found.visit(values);
    // Gathering the values has paid for the top level.
    meter.charge(NODE_TICKS * (found.nodes - Math.min(found.nodes, values.size())));
    if (found.ticks > TICKS_MAX) {
      throw new Fault(
          Fault.Reason.SIZE_LIMIT,
          "one message or receive may hold names and code of 128 KiB of other programs");
    }
  }

  /** The work of loading what a term refers to, besides the owner of its table. */
  static long ticksOf(Term term) {
    ForeignCode found = new ForeignCode(Terms.homeOf(term));
    found.visit(term);
    return found.ticks;
  }

  /** Whether storing a term would keep a deployment's program. */
  static boolean refersTo(Term term, Author author) {
    ForeignCode found = new ForeignCode(Task.NO_AUTHOR);
    found.visit(term);
    return found.authors != null && found.authors.contains(author.serial());
  }

  private void visit(Term term) {
    if (term instanceof Task task) {
      visit(task.work());
    } else if (term instanceof Continuation parked) {
      add(parked.author());
    }
    visit(term.values());
    for (Port port : term.ports()) {
      if (port.anchor() != null) {
        add(port.anchor().owner());
      }
    }
  }

  private void visit(Task.Work work) {
    switch (work) {
      case Task.Start start -> {
        add(start.author());
        visit(start.frame());
      }
      case Task.Firing firing -> {
        visit(firing.continuation());
        firing.messages().forEach(this::visit);
      }
      case Task.Delivery delivery -> delivery.terms().forEach(this::visit);
      default -> {}
    }
  }

  private void visit(Rope values) {
    if (!values.holdsCode()) {
      return;
    }
    if (values instanceof Rope.Branch branch) {
      visit(branch.left());
      visit(branch.right());
      return;
    }
    nodes += values.size();
    for (int i = 0; i < values.size(); i++) {
      visit(values.get(i));
    }
  }

  private void visit(Value value) {
    switch (value) {
      case Name name -> add(name.owner());
      case Bundle bundle -> visit(bundle.inside());
      case Value.Items list -> visit(list.items());
      case Value.MapOf map -> {
        visit(map.keys());
        visit(map.values());
      }
      case Quoted process -> {
        Quoted.Closure closure = process.closure();
        if (closure != null) {
          add(closure.author());
        }
        visit(closure == null ? process.parts() : closure.captures());
      }
      case Quoted.Opaque code -> visit(code.captures());
      default -> {}
    }
  }

  private void add(Author author) {
    if (author.serial() == own) {
      return;
    }
    if (authors == null || programs == null) {
      authors = new HashSet<>();
      programs = new HashSet<>();
    }
    if (authors.add(author.serial())) {
      boolean isNew = programs.add(author.code().program().hash());
      ticks += Cost.RECORD_TICKS + (isNew ? Cost.ofLoading(author.code()) : 0);
    }
  }
}
