package tollgate.hostile;

import static java.util.Collections.nCopies;
import static tollgate.kernel.Position.NONE;
import static tollgate.kernel.service.ServiceLimits.MEMBERS_MAX;
import static tollgate.kernel.service.ServiceLimits.NESTING_MAX;
import static tollgate.kernel.service.ServiceLimits.TYPE_NODES_MAX;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.Limits;
import tollgate.kernel.Program;
import tollgate.kernel.check.Checker;
import tollgate.kernel.service.Binder;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Routine;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.ServiceLimits;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;

/** Hostile services and blocks that repeat one dear construct about {@code n} times. */
final class ServiceBloat {
  static final Term FIRST = new Term.Local(0);

  private static final Term SECOND = new Term.Local(1);

  /** These leave room for what stands around them. */
  private static final int DEPTH = NESTING_MAX - 6;

  private static final int TYPE_DEPTH = TYPE_NODES_MAX - 4;

  /** The terms that earn what joining two deep types takes. */
  private static final int TERMS_PER_JOIN = 5 * TYPE_DEPTH / 2;

  private static final int POWERS_PER_BRANCH = 128;

  private ServiceBloat() {}

  static Program wideBlocks(int n) {
    return block(repeated(n, _ -> Term.UNIT));
  }

  static Program deepBlocks(int n) {
    return block(chains(n, DEPTH, Term.UNIT, ServiceBloat::all));
  }

  static Program deepLoops(int n) {
    return block(
        let(0, Type.list(Type.INT, 1)),
        chains(n, DEPTH, FIRST, body -> new Term.Each(NONE, FIRST, 1, Binder.SKIP, body, false)));
  }

  static Program deepCalls(int n) {
    Routine echo = new Routine(NONE, signature(0, List.of(new Field("", Type.UNIT))), 0, FIRST);
    Term calls = chains(n, DEPTH, Term.UNIT, it -> new Term.Call(NONE, 0, List.of(it)));
    return service(List.of(), List.of(echo), calls);
  }

  static Program deepTuples(int n) {
    return block(chains(n, TYPE_DEPTH, Term.UNIT, it -> apply(Primitive.TUPLE, it)));
  }

  static Program deepTypes(int n) {
    return block(groups(n, TYPE_DEPTH, depth -> new Term.Blank(deep(depth, Type.TOKENS))));
  }

  static Program deepBinders(int n) {
    IntFunction<Binder> binder =
        depth -> nested(depth, Binder.SKIP, it -> new Binder.Fields(List.of(it)));
    return block(
        let(0, deep(TYPE_DEPTH, Type.INT)),
        groups(n, TYPE_DEPTH, depth -> all(new Term.Let(binder.apply(depth), FIRST))));
  }

  static Program joinedTypes(int n) {
    return Checker.price(joins(n, TERMS_PER_JOIN));
  }

  static Program tooManyJoins(int n) {
    return joins(n, 1);
  }

  static Program accentedTexts(int n) {
    return block(repeated(n, _ -> new Term.Literal(new Data.Text("é"))));
  }

  static Program manyTables(int n) {
    int count = Math.min(MEMBERS_MAX, n / TYPE_DEPTH);
    Type row = deep(TYPE_DEPTH, Type.TOKENS);
    return service(
        listOf(count, i -> new Service.Table(Character.toString(i), Type.INT, row)),
        List.of(),
        repeated(count, i -> new Term.Scan(NONE, Term.Scan.Mode.ROWS, i, 1, List.of(), null, null)),
        repeated(n - count * TYPE_DEPTH, _ -> Term.UNIT));
  }

  static Program manyMethods(int n) {
    int count = Math.min(MEMBERS_MAX, n);
    return service(
        List.of(),
        listOf(count, i -> new Routine(NONE, signature(i, List.of()), 0, Term.UNIT)),
        repeated(n - count, _ -> Term.UNIT));
  }

  static Program manyAssets(int n) {
    int count = Math.clamp(n, 1, MEMBERS_MAX);
    return issuer(
        count, repeated(n, i -> new Term.Blank(Type.stack(Type.FIRST_NAMED_ASSET + i % count))));
  }

  static Program manyUpgrades(int n) {
    return powers(n, () -> apply(Primitive.UPGRADE, FIRST));
  }

  /**
   * An issuer with {@code n} terms, whose locals are an address, a stack, a number and a Bool. They
   * are in branches, since so many could not run in one call.
   */
  static Program powers(int n, Supplier<Term> term) {
    return issuer(
        1,
        all(
            let(0, Type.ADDRESS),
            let(1, Type.stack(Type.FIRST_NAMED_ASSET)),
            let(2, Type.INT),
            let(3, Type.BOOL),
            branches(n, term)));
  }

  private static Term branches(int n, Supplier<Term> term) {
    return n <= POWERS_PER_BRANCH
        ? all(repeated(n, _ -> term.get()), Term.UNIT)
        : new Term.If(NONE, new Term.Local(3), branches(n / 2, term), branches(n - n / 2, term));
  }

  /** It is upgradable, and its assets are freezable. */
  private static Program issuer(int assets, Term body) {
    Routine method = new Routine(NONE, signature(0, List.of()), 0, all(body, Term.UNIT));
    Service service =
        new Service(
            listOf(assets, i -> new Service.Asset(Character.toString(i), true)),
            List.of(new Field("", Type.ADDRESS)),
            List.of(),
            List.of(method),
            null,
            new Service.Upgrading(new Term.Cell(0), new Term.Literal(new Data.Int(0))));
    return Checker.price(draft(List.of(), service, Term.UNIT));
  }

  /** Assumed methods with {@code n} parameters in all, whose names share a hash table's bucket. */
  static Program collidingNames(int n) {
    int most = Limits.ARITY_MAX;
    IntFunction<Field> field =
        i ->
            new Field(Character.toString(i / 4) + Character.toString(i / 4 + i % 4 * 32), Type.INT);
    List<List<Signature>> imports =
        IntStream.range(
                0, Math.min(Math.ceilDiv(n, most), MEMBERS_MAX * ServiceLimits.FOOTPRINT_MAX))
            .mapToObj(i -> signature(i % MEMBERS_MAX, listOf(Math.min(most, n - i * most), field)))
            .gather(Gatherers.windowFixed(MEMBERS_MAX))
            .toList();
    return Checker.price(draft(imports, null, Term.UNIT));
  }

  static Program underfunded(int n) {
    return draft(List.of(), null, repeated(n, _ -> Term.UNIT));
  }

  static Program copiedStack(int n) {
    Term moves = repeated(n, _ -> apply(Primitive.MOVE, FIRST));
    return draft(List.of(), null, all(let(0, Type.TOKENS), moves, FIRST));
  }

  static Program tooDeep(int n) {
    return draft(List.of(), null, chains(n, 2 * NESTING_MAX, Term.UNIT, ServiceBloat::all));
  }

  static Program block(Term... terms) {
    return Checker.price(draft(List.of(), null, all(terms)));
  }

  static Term let(int slot, Type type) {
    return new Term.Let(new Binder.Bind(slot), new Term.Blank(type));
  }

  static Term all(Term... terms) {
    return new Term.Block(List.of(terms));
  }

  static Term apply(Primitive op, Term... operands) {
    return new Term.Apply(NONE, op, List.of(operands), null);
  }

  /** Shares {@code n} units out among terms of up to so many each. */
  static Term groups(int n, int most, IntFunction<Term> withUnits) {
    return repeated(Math.ceilDiv(n, most), i -> withUnits.apply(Math.min(most, n - i * most)));
  }

  /** Each so many terms, one whose type must be built anew from two deep ones. */
  private static Program joins(int n, int period) {
    return draft(
        List.of(),
        null,
        all(
            let(0, deep(TYPE_DEPTH, Type.text(1))),
            let(1, deep(TYPE_DEPTH, Type.text(2))),
            repeated(
                n, i -> (i + 1) % period == 0 ? apply(Primitive.LIST, FIRST, SECOND) : FIRST)));
  }

  private static Term chains(int n, int depthMax, Term core, UnaryOperator<Term> wrap) {
    return groups(n, depthMax, depth -> nested(depth, core, wrap));
  }

  private static Term repeated(int n, IntFunction<Term> term) {
    return new Term.Block(
        IntStream.range(0, n)
            .mapToObj(term)
            .gather(Gatherers.windowFixed(Limits.OPERANDS_MAX))
            .<Term>map(Term.Block::new)
            .toList());
  }

  private static Type deep(int depth, Type core) {
    return nested(depth, core, Type::tuple);
  }

  private static <T> T nested(int depth, T core, UnaryOperator<T> wrap) {
    return Stream.iterate(core, wrap).skip(depth).findFirst().orElseThrow();
  }

  private static <T> List<T> listOf(int count, IntFunction<T> item) {
    return IntStream.range(0, count).mapToObj(item).toList();
  }

  private static Signature signature(int index, List<Field> parameters) {
    return new Signature(Character.toString(index), true, false, parameters, Type.UNIT, Cost.ZERO);
  }

  private static Program service(List<Service.Table> tables, List<Routine> methods, Term... entry) {
    Service service = new Service(List.of(), List.of(), tables, methods, null, null);
    return Checker.price(draft(List.of(), service, all(entry)));
  }

  private static Program draft(
      List<List<Signature>> imports, @Nullable Service service, Term body) {
    var label = new Header.Publication("", Header.Publication.NO_SUFFIX, ChannelType.PLAIN);
    Header header =
        new Header(
            List.of(),
            Header.PLAIN.purses(),
            nCopies(imports.size(), new Header.Import("", ChannelType.PLAIN)),
            service == null ? List.of() : List.of(label),
            List.of(),
            List.of());
    Routine entry = new Routine(NONE, Signature.unnamed(Type.UNIT), 0, all(body, Term.UNIT));
    Direct direct = new Direct(List.of(), List.of(), imports, service, entry, List.of());
    return new Program(header, direct, "");
  }
}
