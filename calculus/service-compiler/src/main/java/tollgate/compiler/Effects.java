package tollgate.compiler;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import tollgate.syntax.Position;
import tollgate.syntax.service.Node;

/** What a routine does that not every routine may, each with the first place that does it. */
final class Effects {
  static final String GIVE_A_VALUE =
      "Give whatever can fail an `else` with a value, such as `else 0`.";

  private static final String STOP_EARLY =
      "Test with `if (...) { return }`, and give whatever can fail an `else return` or a value.";

  private static final String NARROW =
      "Take numbers as `Nat` or `Int`, or narrow a `Wide` first with `toInt(n) else ...`.";

  /** An effect, as a phrase such as "`require`", and how to do without it. */
  record Site(Position at, String what, String advice) {
    String within(String name) {
      return what + " (line " + at.line() + ", in `" + name + "`)";
    }
  }

  final List<Site> changes = new ArrayList<>();
  final List<Site> callers = new ArrayList<>();
  final List<Site> aborts = new ArrayList<>();

  /** Additions to tallies, which abort only in a service that keeps other Wides too. */
  private final List<Site> tallies = new ArrayList<>();

  /** The methods that it calls or sets timers for. */
  final Set<String> runs = new HashSet<>();

  /** The cells that it reads or assigns, itself or in a call. */
  final Set<Variable> cells = new LinkedHashSet<>();

  /** The assets that it collects, as a stack's type numbers them. */
  final Set<Integer> collects = new HashSet<>();

  void change(Node node, String what) {
    changes.add(new Site(node.at(), what, ""));
  }

  void askCaller(Node node, String what) {
    callers.add(new Site(node.at(), what, ""));
  }

  void mayAbort(Node node, String what) {
    mayAbort(node, what, STOP_EARLY);
  }

  void mayAbort(Node node, String what, String advice) {
    aborts.add(new Site(node.at(), what, advice));
  }

  void mayOverflow(Node node, boolean isTally) {
    (isTally ? tallies : aborts)
        .add(new Site(node.at(), "arithmetic that may pass 256 bits", NARROW));
  }

  /** Whether a call gives its result and does nothing else. */
  boolean isPure() {
    return changes.isEmpty() && aborts.isEmpty();
  }

  boolean canAbort() {
    return !aborts.isEmpty() || !tallies.isEmpty();
  }

  /** A call has its method's effects. */
  void include(Node.Call call, Effects callee) {

    if (!callee.callers.isEmpty()) {
      askCaller(call, callee.callers.getFirst().within(call.name()));
    }
    includeAborts(call, call.name(), callee);
    runs.add(call.name());
  }

  /** A use of a method or a constant can abort wherever its code can. */
  void includeAborts(Node use, String name, Effects callee) {
    if (!callee.aborts.isEmpty()) {
      Site first = callee.aborts.getFirst();
      mayAbort(use, first.within(name), first.advice());
    }
    if (!callee.tallies.isEmpty()) {
      tallies.add(new Site(use.at(), callee.tallies.getFirst().within(name), NARROW));
    }
  }

  void refuseChanges(Diagnostics errors) {
    for (Site site : changes) {
      errors.report(
          Rejected.of(
              "view-changes",
              site.at(),
              "a view changes nothing, but " + site.what() + " may",
              "Declare this a `method`. A helper that only reads can be a `private view`."));
    }
  }

  void refuseCallers(Diagnostics errors, String where, String advice) {
    for (Site site : callers) {
      errors.report(
          Rejected.of(
              "no-caller",
              site.at(),
              site.what() + " needs a caller, and " + where + " has none",
              advice));
    }
  }

  /** The whole service must have been compiled. */
  void refuseAborts(Globals globals, String where, String more) {
    refuseAborts(globals, where, advice -> advice + more);
  }

  /** The same for cells' first values, which may not return. */
  void refuseAbortsOfValues(Globals globals, String where) {
    refuseAborts(globals, where, advice -> advice.equals(STOP_EARLY) ? GIVE_A_VALUE : advice);
  }

  private void refuseAborts(Globals globals, String where, UnaryOperator<String> advice) {
    List<Site> sites = new ArrayList<>(aborts);
    Position wide = globals.keepsAnyWideAt;
    if (wide != null) {
      String why = "Line " + wide.line() + " may keep a `Wide` of any size. ";
      tallies.forEach(it -> sites.add(new Site(it.at(), it.what(), why + it.advice())));
    }
    for (Site site : sites) {
      globals.errors.report(
          Rejected.of(
              "may-abort",
              site.at(),
              site.what() + " can abort, which would undo " + where + " for good",
              advice.apply(site.advice())));
    }
  }
}
