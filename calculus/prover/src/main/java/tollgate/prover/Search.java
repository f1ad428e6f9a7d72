package tollgate.prover;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Limits;
import tollgate.kernel.Linear;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Steps;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Refusal;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.prover.draft.Draft;
import tollgate.prover.draft.Objection;
import tollgate.prover.flow.CallerFaults;
import tollgate.prover.flow.Flow;
import tollgate.prover.flow.Route;
import tollgate.prover.flow.Routes;
import tollgate.prover.flow.Sorts;
import tollgate.prover.lower.Lowering;
import tollgate.prover.lower.Rewrites;
import tollgate.prover.toll.Tolls;
import tollgate.syntax.Source;

/**
 * Looks for a proof of one source: first as it is written, then with the methods of its objects
 * kept apart, and last, if there is no bound or only a loose one, with the {@link Remedies}.
 */
final class Search {
  /** Gives an import's type, or objects at that position. */
  interface ImportTypes {
    ChannelType of(ImportSpec spec, int at);
  }

  /** A deployment has room for its arguments and signatures beside a program of this size. */
  private static final int BYTES_WITH_SOURCE_MAX = Limits.PROGRAM_BYTES_MAX / 2;

  /** Each loop that turns out too long to unroll costs a lowering of the whole source. */
  private static final int LOOSE_ROUTES_MAX = 4;

  private final Source source;
  private final String text;
  private final Options options;
  private final List<ImportSpec> imports = new ArrayList<>();
  private final Map<Integer, ChannelType> importTypes = new LinkedHashMap<>();
  private Rewrites rewrites = new Rewrites();
  private Flow flow;

  /** Of the last flow whose tolls were sought. */
  private Supplier<Set<Tolls.Field>> vagueFields = Set::of;

  Search(Source source, String text, Options options, ImportTypes types) {
    this.source = source;
    this.text = text;
    this.options = options;
    flow = lower();
    for (Draft.Import each : flow.draft().imports()) {
      String name = flow.draft().variables().name(each.variable());
      imports.add(
          new ImportSpec(name, each.label().text(), each.label().suffixParameter(), each.file()));
      importTypes.put(
          each.variable(),
          types.of(imports.getLast(), flow.draft().variables().at(each.variable())));
    }
  }

  Proof run() {
    Found found = find();
    if (!options.allowsFaults()) {
      CallerFaults.check(found.flow(), found.routes(), found.solution()::shape);
    }
    return found.proof();
  }

  private record Found(Proof proof, Flow flow, Routes routes, Tolls.Solution solution) {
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

  /** If no remedy helps, the objection to the program as written is the one its author can use. */
  private Found find() {
    Found plain;
    try {
      plain = asWritten();
    } catch (Objection objection) {
      if (!Set.of("unbounded", "checker-refused").contains(objection.code())) {
        throw objection;
      }
      return remedied(Routes.of(flow, false).all(), null).orElseThrow(() -> objection);
    }
    List<Route> loose = plain.solution().looseRoutes().stream().distinct().toList();
    return loose.isEmpty() || loose.size() > LOOSE_ROUTES_MAX
        ? plain
        : remedied(loose, plain).orElse(plain);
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

  /** Lowers the source, and again while its flow shows more about quotes and {@code ...@rest}. */
  private Flow lower() {
    while (true) {
      Draft draft = Lowering.lower(source, rewrites);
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
      if (!hasNews) {
        return found;
      }
    }
  }

  private Found find(boolean separating) {
    Set<Integer> naturalLoops = new TreeSet<>();
    while (true) {
      Routes routes = Routes.of(flow, separating);
      Sorts.assign(flow, routes, importTypes, options.imports());
      Tolls tolls = new Tolls(flow.draft(), flow, routes, naturalLoops);
      if (lift(tolls.captures())) {
        flow = lower();
        continue;
      }
      vagueFields = tolls::vagueFields;
      switch (tolls.solve()) {
        case Tolls.Solution solution -> {
          Program program =
              new Assembly(flow.draft(), flow, routes, solution)
                  .program(importTypes, options.imports());
          return new Found(
              new Proof(check(program), imports, solution::explain), flow, routes, solution);
        }
        case Tolls.Unbounded(Objection objection, Set<Integer> loops) -> {
          if (!naturalLoops.addAll(loops)) {
            throw objection;
          }
        }
      }
    }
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

  private VerifiedProgram check(Program program) {
    return switch (Checker.check(encode(program))) {
      case VerifiedProgram verified -> verified;
      case Refusal refusal -> throw objection(refusal);
    };
  }

  private byte[] encode(Program bare) {
    if (options.attachesSource()) {
      String plain = text.replace("\uFEFF", "").replace("\r\n", "\n");
      byte[] bytes =
          ProgramCodec.encode(new Program(bare.header(), bare.fuel(), bare.body(), plain));
      if (bytes.length <= BYTES_WITH_SOURCE_MAX) {
        return bytes;
      }
    }
    return ProgramCodec.encode(bare);
  }

  private static Objection objection(Refusal refusal) {
    return switch (refusal.cause()) {
      case LINEARITY ->
          new Objection(
              "stack-misuse",
              refusal.at(),
              refusal.message(),
              "A stack is used at most once on a path, travels only as a whole field of a message,"
                  + " and reaches a contract only in a message.");
      case MALFORMED, LIMIT, OVERFLOW ->
          new Objection(
              "too-large",
              refusal.at(),
              "the program is past a limit on size or nesting: " + refusal.message(),
              "docs/language.md lists the limits.");
      default ->
          new Objection(
              "checker-refused",
              refusal.at(),
              "the checker refused the proof that was found: " + refusal.message(),
              "Try one `if` for each test that bounds a loop, in place of `and` or `or`.");
    };
  }
}
