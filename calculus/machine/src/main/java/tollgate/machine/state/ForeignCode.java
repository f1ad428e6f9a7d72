package tollgate.machine.state;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.machine.edition.Edition;
import tollgate.machine.edition.Gate;
import tollgate.machine.primitive.Meter;
import tollgate.machine.value.Author;
import tollgate.machine.value.Bundle;
import tollgate.machine.value.CodeSource;
import tollgate.machine.value.Fault;
import tollgate.machine.value.Name;
import tollgate.machine.value.Quoted;
import tollgate.machine.value.Rope;
import tollgate.machine.value.Value;

/**
 * The other deployments that a term refers to, by their names and quotes. Those weigh little, but
 * reading a quote loads its whole program. So this is limited in a term, and weighs in its page.
 */
public final class ForeignCode {
  /**
   * A name's program need be loaded only when the name is used. Before, it counted as a quote's.
   */
  public static final Gate NAMES_LOAD_ON_USE = Gate.since(5);

  /** The work of loading 128 KiB of different programs. */
  static final long TICKS_MAX = 1 << 20;

  /**
   * The deployments whose names one activation may take, and again publish: those of two terms. A
   * page of each is then rewritten in one cut, which must fit the heap.
   */
  public static final int OWNERS_MAX = 5_300;

  private static final int NODE_TICKS = 2;

  private final long own;

  /** Once the ticks have come to this, the programs of names count no more. */
  private final long nameTicksMax;

  private @Nullable Set<Long> authors;
  private @Nullable Set<Hash> programs;
  private long ticks;
  private long nodes;

  private ForeignCode(long own, long nameTicksMax) {
    this.nameTicksMax = nameTicksMax;
    this.own = own;
  }

  /**
   * Faults if an author may not put these values in one term.
   *
   * @return the other deployments that they refer to
   */
  public static Set<Long> check(Rope values, Author author, Edition edition, Meter meter) {
    if (!values.holdsCode()) {
      return Set.of();
    }
    ForeignCode found =
        new ForeignCode(author.serial(), edition.has(NAMES_LOAD_ON_USE) ? 0 : Long.MAX_VALUE);
    found.visit(values);
    // Gathering the values has paid for the top level.
    meter.charge(NODE_TICKS * (found.nodes - Math.min(found.nodes, values.size())));
    if (found.ticks > TICKS_MAX) {
      String held =
          edition.has(NAMES_LOAD_ON_USE)
              ? "names of 2,600 other deployments, or code of 128 KiB of their programs"
              : "names and code of 128 KiB of other programs";
      throw new Fault(Fault.Reason.SIZE_LIMIT, "one message or receive may hold " + held);
    }
    return found.authors();
  }

  /** Whether a firing's terms together refer to over {@link #OWNERS_MAX} other deployments. */
  public static boolean hasTooManyOwners(Task.Firing firing, Meter meter) {
    ForeignCode found = new ForeignCode(firing.continuation().author().serial(), 0);
    found.visit(firing);
    meter.count(NODE_TICKS * found.nodes);
    return found.authors().size() > OWNERS_MAX;
  }

  private Set<Long> authors() {
    return authors == null ? Set.of() : authors;
  }

  /** The work of loading what a term refers to, besides the owner of its table. */
  static long ticksOf(Term term, boolean namesLoadOnUse) {
    ForeignCode found =
        new ForeignCode(Terms.homeOf(term), namesLoadOnUse ? TICKS_MAX : Long.MAX_VALUE);
    found.visit(term);
    return found.ticks;
  }

  /** Whether storing a term would keep a deployment's program. */
  static boolean refersTo(Term term, Author author) {
    ForeignCode found = new ForeignCode(Task.NO_AUTHOR, 0);
    found.visit(term);
    return found.authors().contains(author.serial());
  }

  private void visit(Term term) {
    if (term instanceof Task task) {
      visit(task.work());
    } else if (term instanceof Continuation parked) {
      add(parked.author(), true);
    }
    visit(term.values());
    for (Port port : term.ports()) {
      if (port.anchor() != null) {
        visit(port.anchor());
      }
    }
  }

  private void visit(Task.Work work) {
    switch (work) {
      case Task.Start start -> {
        add(start.author(), true);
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
      case Name name -> add(name.owner(), ticks < nameTicksMax);
      case Bundle bundle -> visit(bundle.inside());
      case Value.Items list -> visit(list.items());
      case Value.MapOf map -> {
        visit(map.keys());
        visit(map.values());
      }
      case Quoted process -> {
        Quoted.Closure closure = process.closure();
        if (closure != null) {
          add(closure.author(), true);
        }
        visit(closure == null ? process.parts() : closure.captures());
      }
      case Quoted.Opaque code -> visit(code.captures());
      default -> {}
    }
  }

  private void add(Author author, boolean withProgram) {
    if (author.serial() == own) {
      return;
    }
    if (authors == null || programs == null) {
      authors = new HashSet<>();
      programs = new HashSet<>();
    }
    ticks += authors.add(author.serial()) ? Cost.RECORD_TICKS : 0;
    CodeSource code = author.codeSource();
    if (withProgram && programs.add(code.programHash())) {
      ticks += Cost.ofLoadingProgram(code.programBytes());
    }
  }
}
