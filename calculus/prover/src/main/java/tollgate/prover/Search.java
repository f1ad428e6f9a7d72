package tollgate.prover;

import static tollgate.prover.toll.Tactic.ANSWERS;
import static tollgate.prover.toll.Tactic.COUNTDOWNS;
import static tollgate.prover.toll.Tactic.PRODUCTS;
import static tollgate.prover.toll.Tactic.STATE_AT_ITS_LIMIT;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Linear;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Shape;
import tollgate.kernel.Steps;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Refusal;
import tollgate.kernel.check.Verdict;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.check.Checks;
import tollgate.prover.check.Publisher;
import tollgate.prover.check.Publishers;
import tollgate.prover.check.Subject;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Objection;
import tollgate.prover.draft.Places;
import tollgate.prover.flow.Balances;
import tollgate.prover.flow.Boxes;
import tollgate.prover.flow.CallerFields;
import tollgate.prover.flow.Declines;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Sorts;
import tollgate.prover.flow.StatedSorts;
import tollgate.prover.lower.Lowering;
import tollgate.prover.lower.Rewrites;
import tollgate.prover.toll.Tactic;
import tollgate.prover.toll.Tolls;
import tollgate.prover.turns.Countdowns;
import tollgate.syntax.Source;

/**
 * Looks for a proof of one source: first as it is written, then with the methods of its objects
 * kept apart, and last, if there is no bound or only a loose one, with the {@link Remedies} and
 * then the {@link Tactic}s.
 */
final class Search {

  /** Each loop that turns out too long to unroll costs a lowering of the whole source. */
  private static final int LOOSE_ROUTES_MAX = 4;

  /** The tightest first. */
  private static final List<Set<Tactic>> PLANS =
      List.of(
          Set.of(COUNTDOWNS),
          Set.of(PRODUCTS),
          Set.of(COUNTDOWNS, PRODUCTS),
          Set.of(STATE_AT_ITS_LIMIT),
          Set.of(COUNTDOWNS, STATE_AT_ITS_LIMIT),
          Set.of(COUNTDOWNS, PRODUCTS, STATE_AT_ITS_LIMIT),
          Set.of(ANSWERS),
          Set.of(ANSWERS, PRODUCTS));

  private final Source source;
  private final String text;
  private final Places places;
  private final Options options;
  private final Linker linker;
  private Rewrites rewrites = new Rewrites();
  private Set<Tactic> tactics = Set.of();
  private boolean usesBoxes;
  private Flow flow;

  /** Of the source as it stands, before the prover has added anything to it. */
  private final Flow written;

  /** Of the last flow whose tolls were sought. */
  private Supplier<Set<Tolls.Field>> vagueFields = Set::of;

  Search(Source source, String text, Places places, Linker linker) {
    this.places = places;
    this.source = source;
    this.text = text;
    this.linker = linker;
    this.options = linker.options;
    written = asLowered();
    flow = explicit(written);
    linker.link(flow.draft());
  }

  Proof run() {
    Found found = findWithBoxesIfNeeded();
    StatedSorts.check(found.flow(), found.routes());
    Declines.check(found.flow(), found.routes(), options.allowsFaults());
    if (!options.allowsFaults()) {
      Tolls.Solution solution = found.solution();
      Map<Integer, Optional<Publisher>> known = new HashMap<>();
      Publishers publishers =
          (name, test) ->
              known
                  .computeIfAbsent(name, it -> linker.publisher(it).map(Publisher::new))
                  .map(test::test)
                  .orElse(true);
      IntFunction<ChannelType> imports = it -> Objects.requireNonNull(linker.types.get(it));
      Checks.apply(
          new Subject(written, found.flow(), found.routes(), solution::shape, imports, publishers));
      found.routes().strangers().check(solution::shape, solution::cost);
    }
    return found.proof();
  }

  private record Found(
      Proof proof, Flow flow, Routes routes, Tolls tolls, Tolls.Solution solution) {
    boolean isCheaperThan(Found other) {
      Linear mine = fuelAndUnwrapping();
      return other.fuelAndUnwrapping().covers(mine) && !other.fuelAndUnwrapping().equals(mine);
    }

    private Linear fuelAndUnwrapping() {
      Linear fuel = solution.fuel();
      long unwrapping = Steps.unwrap(proof.program().bytes().length);
      return new Linear(Math.addExact(fuel.constant(), unwrapping), fuel.terms());
    }
  }

  private Found findWithBoxesIfNeeded() {
    try {
      return find();
    } catch (Objection objection) {
      if (!Boxes.mayHelp(objection)) {
        throw objection;
      }
      usesBoxes = true;
      rewrites = new Rewrites();
      flow = lower();
      if (!flow.draft().variables().hasBoxes()) {
        throw objection;
      }
      return find();
    }
  }

  /** If no remedy helps, the objection to the program as written is the one its author can use. */
  private Found find() {
    Found plain;
    try {
      plain = asWritten();
    } catch (Objection objection) {
      if (!Set.of("unbounded", "checker-refused").contains(objection.code())) {
        throw objection;
      }
      return remedied(Routes.of(flow, false).all(), null)
          .or(() -> planned(PLANS))
          .or(
              () ->
                  objection.code().equals("checker-refused") ? withNestedTests() : Optional.empty())
          .orElseThrow(() -> objection);
    }
    List<Route> loose = plain.solution().looseRoutes().stream().distinct().toList();
    if (loose.isEmpty() || loose.size() > LOOSE_ROUTES_MAX) {
      return plain;
    }
    // Any other loose loop keeps its proof, since a program's hash may own a purse.
    if (plain.tolls().hasRecurringTimer()) {
      return planned(List.of(Set.of(COUNTDOWNS))).orElse(plain);
    }
    return remedied(loose, plain).orElse(plain);
  }

  private Optional<Found> planned(List<Set<Tactic>> plans) {
    for (Set<Tactic> plan : plans) {
      try {
        tactics = plan;
        rewrites = new Rewrites();
        flow = lower();
        return Optional.of(asWritten());
      } catch (Objection | ArithmeticException _) {
        // The next plan may do.
      }
    }
    return Optional.empty();
  }

  /** A draw in a copied branch would be debited twice. */
  private Optional<Found> withNestedTests() {
    try {
      tactics = Set.of();
      rewrites = new Rewrites().nestingTests();
      flow = lower();
      return Optional.of(asWritten())
          .filter(_ -> flow.draft().draws().size() == written.draft().draws().size());
    } catch (Objection _) {
      return Optional.empty();
    }
  }

  private Found asWritten() {
    try {
      return find(false);
    } catch (Objection _) {
      return find(true);
    }
  }

  /** Tries the remedies on some routes until one is tight, and returns the cheapest proof. */
  private Optional<Found> remedied(List<Route> routes, @Nullable Found plain) {
    Found best = plain;
    for (Rewrites remedy : Remedies.of(flow, routes, vagueFields.get())) {
      if (best != null && remedy.growsLiterals()) {
        break;
      }
      try {
        rewrites = remedy;
        flow = lower();
        Found found = find(true);
        best = best == null || found.isCheaperThan(best) ? found : best;
        if (found.solution().looseRoutes().isEmpty() && best.equals(found)) {
          break;
        }
      } catch (Objection _) {
        // The next remedy may do.
      }
    }
    return Optional.ofNullable(best);
  }

  /** Writes out what the machine would otherwise have to infer. */
  private static Flow explicit(Flow flow) {
    return Balances.stated(CallerFields.add(flow));
  }

  private Flow lower() {
    Flow plain = explicit(asLowered());
    Flow boxed = usesBoxes ? Boxes.add(plain, linker.types) : plain;
    return tactics.contains(COUNTDOWNS) ? withCountdowns(boxed) : boxed;
  }

  /** Lowers the source, and again while its flow shows more about quotes and {@code ...@rest}. */
  private Flow asLowered() {
    while (true) {
      Draft draft = Lowering.lower(source, places, rewrites);
      Flow found = Flow.of(draft);
      boolean hasNews = false;
      for (int quote : found.quotesNeverRun()) {
        hasNews |= rewrites.treatAsData(quote);
      }
      for (Map.Entry<Proc.Bind, Draft.Variadic> entry : draft.variadic().entrySet()) {
        for (int arity : found.arities(entry.getKey()).tailSet(entry.getValue().arityMin())) {
          hasNews |= rewrites.addArity(entry.getValue().at(), arity);
        }
      }
      for (int item : usesBoxes ? Boxes.countedItems(found, linker.types) : List.<Integer>of()) {
        hasNews |= rewrites.treatAsItem(item);
      }
      for (int send : Declines.handingsBack(found)) {
        hasNews |= rewrites.handBack(send);
      }
      if (!hasNews) {
        return found;
      }
    }
  }

  private Flow withCountdowns(Flow plain) {
    Routes routes = routes(plain, false);
    Tolls tolls = new Tolls(plain.draft(), plain, routes, Set.of(), tactics);
    return Flow.of(Countdowns.add(plain, routes, tolls::isMeasured));
  }

  private Routes routes(Flow of, boolean separating) {
    Routes routes = Routes.of(of, separating);
    Sorts.assign(of, routes, linker.types, options.imports(), linker);
    return routes;
  }

  private Found find(boolean separating) {
    Set<Integer> naturalLoops = new TreeSet<>();
    while (true) {
      Routes routes = routes(flow, separating);
      Tolls tolls = new Tolls(flow.draft(), flow, routes, naturalLoops, tactics);
      if (lift(tolls.captures())) {
        flow = lower();
        continue;
      }
      vagueFields = tolls::vagueFields;
      switch (tolls.solve()) {
        case Tolls.Solution solution -> {
          Program program =
              new Assembly(flow.draft(), flow, routes, solution)
                  .program(linker.types, options.imports());
          Proof proof =
              new Proof(
                  check(program),
                  List.copyOf(linker.specs.values()),
                  solution::explain,
                  prices(routes, solution));
          return new Found(proof, flow, routes, tolls, solution);
        }
        case Tolls.Unbounded(Objection objection, Set<Integer> loops) -> {
          if (!naturalLoops.addAll(loops)) {
            throw objection;
          }
        }
      }
    }
  }

  private List<Proof.Price> prices(Routes routes, Tolls.Solution solution) {
    List<Proof.Price> prices = new ArrayList<>();
    for (Route route : routes.all()) {
      Shape given = route.given();
      for (Proc.Send send : route.sends()) {
        Shape shape = given == null ? solution.shape(route) : given;
        prices.add(new Proof.Price(shape, given != null, route.name(), places.position(send.at())));
      }
    }
    return prices;
  }

  private boolean lift(Set<Tolls.Capture> captures) {
    boolean hasNews = false;
    for (Tolls.Capture capture : captures) {
      hasNews |=
          rewrites.lift(
              flow.draft().variables().at(capture.name()),
              flow.draft().variables().at(capture.variable()));
    }
    return hasNews;
  }

  /** A program has the first version that can hold it, so that more networks take it. */
  private VerifiedProgram check(Program program) {
    // Under the rules that the first version may run on, a box that is out of reach stays full.
    boolean needsSecond = usesBoxes || !program.header().formulas().isEmpty();
    Verdict verdict = needsSecond ? null : Checker.check(encode(program));
    for (int version : List.of(ProgramCodec.NONLINEAR_VERSION, ProgramCodec.VIEWING_VERSION)) {
      if (verdict == null
          || (verdict instanceof Refusal first && first.cause() == Refusal.Cause.MALFORMED)) {
        verdict =
            Checker.check(
                encode(new Program(program.header(), program.fuel(), program.body(), "", version)));
      }
    }
    return switch (Objects.requireNonNull(verdict)) {
      case VerifiedProgram verified -> verified;
      case Refusal refusal -> throw objection(refusal);
    };
  }

  private byte[] encode(Program bare) {
    return options.encode(bare, text);
  }

  private static Objection objection(Refusal refusal) {
    return switch (refusal.cause()) {
      case LINEARITY ->
          new Objection(
              "stack-misuse",
              refusal.at(),
              refusal.message(),
              "A stack is used at most once on a path, is no plain value to compare or print, and reaches a contract only in a message.");
      case MALFORMED, LIMIT, OVERFLOW ->
          new Objection(
              "too-large",
              refusal.at(),
              "the program is past a limit on size or nesting: " + refusal.message(),
              "calculus/syntax/README.md lists the limits.");
      default ->
          new Objection(
              "checker-refused",
              refusal.at(),
              "the checker refused the proof that was found: " + refusal.message(),
              "Try one `if` for each test that bounds a loop, in place of `and` or `or`. If a counter takes very long strides, as a time does, count the turns in a field of their own.");
    };
  }
}
