package tollgate.compiler;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type.Kind;
import tollgate.syntax.Position;
import tollgate.syntax.service.Node.Name;

/** The names that a file and its service declare. */
final class Globals {
  static final String PAYER = "payer";

  record Table(int index, String name, SourceType key, SourceType row) {}

  final Diagnostics errors;
  final TypeNames types = new TypeNames(this);
  final Map<String, SourceType> parameters = new LinkedHashMap<>();
  final List<String> purses = new ArrayList<>(List.of(PAYER));

  /** Parameters, purses and constants. */
  final Map<String, Value> values = new HashMap<>();

  /** What working out each constant can do. Its term is copied to each use. */
  final Map<String, Effects> constants = new HashMap<>();

  final Map<String, Variable.Single> cells = new LinkedHashMap<>();
  final Map<String, Table> tables = new LinkedHashMap<>();
  final Map<String, ImportedService> imports = new LinkedHashMap<>();
  final List<Service.Asset> assets = new ArrayList<>();
  final Payments payments = new Payments(this);
  final Methods methods = new Methods(this);
  final WayOut wayOut = new WayOut(this);
  final Deadlines deadlines = new Deadlines(this);
  final Pools pools = new Pools();
  final Draws draws = new Draws(this);

  boolean isService;
  boolean hasEnd;
  boolean isUpgrade;

  /** Where {@code <token>} means the network's own. */
  @Nullable Position namesTokenAt;

  private boolean hasSecondToken;

  /** What its block returns. */
  SourceType output = SourceType.UNIT;

  /** The first place that keeps a number which is no tally: see {@link Range}. */
  @Nullable Position keepsAnyWideAt;

  private final Map<String, Position> declared = new HashMap<>();

  Globals(Diagnostics errors) {
    this.errors = errors;
  }

  boolean has(String name) {
    return declared.containsKey(name);
  }

  Position placeOf(String name) {
    return declared.getOrDefault(name, Position.START);
  }

  /** Whether it keeps stacks that no end will send home. */
  boolean holdsMoneyForGood() {
    return !hasEnd
        && (cells.values().stream().anyMatch(it -> it.type().has(Kind.STACK))
            || tables.values().stream().anyMatch(it -> it.row().has(Kind.STACK)));
  }

  /** Claims a name, and runs its declaration. */
  void declare(Name name, Runnable declaration) {
    Position first = declared.putIfAbsent(name.text(), name.at());
    if (first != null) {
      errors.report(twice(name));
    } else if (!errors.passes(declaration)) {
      errors.excuse(name.text());
    }
  }

  /** Notes that a value goes to a place of some type. */
  void keep(SourceType place, SourceType value, Position at) {
    if (keepsAnyWideAt == null && !place.staysTameWith(value)) {
      keepsAnyWideAt = at;
    }
  }

  /** Between {@code <} and {@code >} no variable is seen, so the name would mean two assets. */
  void refuseSecondToken(Name name, SourceType type) {
    boolean isSecond = name.text().equals("token") && type.is(Kind.ASSET);
    hasSecondToken |= isSecond;
    if (isSecond && !isUpgrade) {
      errors.report(
          Rejected.invalid(
              name.at(),
              "`token` is the network's own asset, as in `Stack<token>`",
              "Choose another name."));
    }
  }

  /** An upgrade must keep its names, so there it is the other meaning that goes. */
  void refuseAmbiguousToken() {
    if (hasSecondToken && namesTokenAt != null) {
      errors.report(
          Rejected.invalid(
              namesTokenAt,
              "this `token` is the network's own asset, and not the variable of that name",
              "Leave out the `<token>`."));
    }
  }

  static Rejected twice(Name name) {
    return Rejected.invalid(name.at(), "`" + name.text() + "` is declared twice", "Rename one.");
  }

  static void requireRoom(int count, int countMax, String what, Position at) {
    if (count >= countMax) {
      throw Rejected.tooLarge(
          at, "a program has at most " + countMax + " " + what, "Use fewer, or split it in two.");
    }
  }

  int purse(Name name) {
    int index = purses.indexOf(name.text());
    if (index > 0) {
      return index;
    }
    throw index == 0
        ? payer(name)
        : errors.unknown(
            name.at(),
            "purse",
            name.text(),
            "Declare it as one, at the top: `purse " + name.text() + "`.");
  }

  static Rejected payer(Name name) {
    return Rejected.invalid(
        name.at(),
        "`payer` pays only the fuel, since it may be a sponsor",
        "Declare `purse wallet`, which is the first signer's by default, and use that.");
  }

  boolean isView(Term.Invoke call) {
    return List.copyOf(imports.values()).get(call.service()).assumed().get(call.method()).isView();
  }
}
