package tollgate.machine;

import static tollgate.kernel.Terms.apply;
import static tollgate.kernel.Terms.bind;
import static tollgate.kernel.Terms.binder;
import static tollgate.kernel.Terms.contract;
import static tollgate.kernel.Terms.let;
import static tollgate.kernel.Terms.number;
import static tollgate.kernel.Terms.par;
import static tollgate.kernel.Terms.quote;
import static tollgate.kernel.Terms.receive;
import static tollgate.kernel.Terms.send;
import static tollgate.kernel.Terms.shape;
import static tollgate.kernel.Terms.slot;
import static tollgate.kernel.Terms.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import tollgate.kernel.Body;
import tollgate.kernel.Data;
import tollgate.kernel.Expr;
import tollgate.kernel.Header;
import tollgate.kernel.Linear;
import tollgate.kernel.Op;
import tollgate.kernel.Pattern;
import tollgate.kernel.Proc;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.Shape;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;

/** Histories whose terms take far more to read back than they were charged under rules 4. */
enum HeavyTerms {
  /** A receive passes over messages that hold 7,700 parts, wrapped in 50 more quotes. */
  WRAPPED_QUOTES,
  /** A deadline fires on 1,792 copies of a chain of quotes that hides 5,400 parts. */
  CHAINED_QUOTES,
  /** A peek at 32,768 copies of a quote whose code is nearly all {@code Nil}. */
  EMPTY_CODE,
  /** The shapes of open names on which receives of 4 MiB wait. */
  OPEN_NAMES,

  /** One activation sends on twelve such names. */
  SQUATTERS,
  /** Each of a cut's many small deployments loads a receive of 4 MiB. */
  CROWD,
  /**
   * Each of a cut's many small deployments fires a contract of 4 MiB, and has no time to run it.
   */
  FIRINGS,
  /** Many deadlines of receives that hold 4 MiB of nested lists fall due at once. */
  DEADLINES,
  /** Joins take 16 messages each of deeply nested lists. */
  JOINS,

  /** The same with 5 messages, which is as much as a join may weigh. */
  LIGHTER_JOINS,
  /** More names, texts and quotes than stay decoded are passed over, and then all are used. */
  READ_TWICE;

  private static final Expr NIL = new Expr.Const(Data.NIL);
  private static final int FIELDS = 16;

  void play(Stage stage) {
    switch (this) {
      case WRAPPED_QUOTES -> wrappedQuotes(stage);
      case CHAINED_QUOTES -> chainedQuotes(stage);
      case EMPTY_CODE -> emptyCode(stage);
      case OPEN_NAMES -> openNames(stage);
      case SQUATTERS -> squatters(stage);
      case CROWD -> crowd(stage);
      case FIRINGS -> firings(stage);
      case DEADLINES -> deadlines(stage);
      case JOINS -> joins(stage, FIELDS);
      case LIGHTER_JOINS -> joins(stage, 5);
      case READ_TWICE -> readTwice(stage);
    }
  }

  private static void wrappedQuotes(Stage stage) {
    stage.deploy(
        """
        new double, wrap, keep, shelf, look, out(`rho:io:stdout`) in {
          contract double(@i, @k, p) = {
            if (i > 0) { double!(i - 1, k, { *p | *p }) } else { wrap!(k, *p) }
          } |
          contract wrap(@i, p) = { if (i > 0) { wrap!(i - 1, { *p | 1 }) } else { keep!(140, *p) } } |
          contract keep(@i, p) = {
            if (i > 0) { shelf!(*p) | keep!(i - 1, *p) } else { look!() at now() + 100000 }
          } |
          double!(9, 50, { 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 }) |
          for (<- look) { for (@{ 0 | _ } <- shelf) { out!(0) } | for (@x <- shelf) { out!(x.toByteArray().length()) } }
        }""");
    stage.settle();
    stage.await(200_000);
  }

  private static void chainedQuotes(Stage stage) {
    int levels = 60;
    Proc parts = new Proc.Par(Collections.nCopies(90, send(NIL, Shape.plain(0))));
    Proc.Deadline deadline = new Proc.Deadline(number(100_000), Proc.NIL);
    Body body = new Body(Collections.nCopies(56, levels + 1), Proc.NIL);
    List<Proc.Bind> binds = List.of(bind(text("n"), Shape.plain(0)));
    Proc all =
        let(
            listOf(32, slot(levels)),
            binder(levels + 1),
            new Proc.Receive(0, binds, false, Linear.of(1), body, deadline));
    for (int level = levels; level >= 1; level--) {
      all = let(quote(90, level > 1 ? List.of(level - 1) : List.of(), parts), binder(level), all);
    }
    stage.deploy(program(2 * levels + 6, all));
    stage.settle();
    stage.readHoldings();
    stage.await(200_000);
  }

  private static void emptyCode(Stage stage) {
    List<Proc> parts = new ArrayList<>(Collections.nCopies(8_000, Proc.NIL));
    parts.add(send(NIL, Shape.plain(0)));
    Proc all = send(text("n"), Shape.plain(FIELDS), copies(FIELDS, slot(5)));
    for (int slot = 5; slot > 2; slot--) {
      all = let(apply(Op.CONCAT, slot(slot - 1), slot(slot - 1)), binder(slot), all);
    }
    all = let(listOf(256, slot(1)), binder(2), all);
    stage.deploy(program(14, let(quote(1, List.of(), new Proc.Par(parts)), binder(1), all)));
    stage.settle();
    Proc.Bind peek = new Proc.Bind(text("n"), Shape.plain(FIELDS), wildcards(), true);
    stage.deploy(program(2, receive(peek, Linear.of(1), List.of(), Proc.NIL)));
    stage.settle();
  }

  private static void openNames(Stage stage) {
    IntStream.range(0, 12).forEach(i -> stage.deploy(waiter(i, nestedLists())));
    stage.settle();
    stage.beginCut();
    IntStream.range(0, 12).forEach(i -> stage.readShapes("n" + i));
    stage.settle();
  }

  private static void squatters(Stage stage) {
    IntStream.range(0, 12)
        .forEach(i -> stage.deploy(waiter(i, listOf(64, text("x".repeat(1_000))))));
    stage.settle();
    Proc[] sends = new Proc[12];
    Arrays.setAll(sends, i -> send(text("n" + i), Shape.plain(0)));
    stage.deploy(program(12, par(sends)));
    stage.settle();
  }

  private static void crowd(Stage stage) {
    Expr longText = listOf(64, text("x".repeat(1_000)));
    IntStream.range(0, 60).forEach(i -> stage.deploy(waiter(i, longText)));
    stage.settle();
    IntStream.range(0, 60)
        .forEach(i -> stage.deploy(program(1, send(text("n" + i), Shape.plain(0)))));
    stage.settle();
  }

  private static void firings(Stage stage) {
    Shape paying = shape(Linear.of(1));
    for (int i = 0; i < 16; i++) {
      Proc parked = contract(bind(text("n" + i), paying), Collections.nCopies(60, 1), Proc.NIL);
      stage.deploy(program(4, let(listOf(64, text("x".repeat(1_000))), binder(1), parked)));
    }
    stage.settle();
    for (int i = 0; i < 32; i++) {
      stage.deploy(program(2, send(text("n" + i / 2), paying)));
    }
    stage.settle();
  }

  private static void deadlines(Stage stage) {
    Expr[] lengths = new Expr[60];
    Arrays.setAll(lengths, i -> apply(Op.LENGTH, apply(Op.NTH, slot(i), number(0))));
    Proc use = let(apply(Op.LIST, lengths), Pattern.WILDCARD, Proc.NIL);
    Proc.Deadline deadline = new Proc.Deadline(number(100_000), use);
    Body body = new Body(Collections.nCopies(60, 1), Proc.NIL);
    for (int i = 0; i < 8; i++) {
      List<Proc.Bind> binds = List.of(bind(text("n" + i), Shape.plain(0)));
      Proc parked = new Proc.Receive(0, binds, false, Linear.of(150), body, deadline);
      stage.deploy(program(4, let(nestedLists(), binder(1), parked)));
    }
    stage.settle();
    stage.await(200_000);
    for (int cut = 0; cut < 100; cut++) {
      stage.settle();
    }
  }

  private static void joins(Stage stage, int width) {
    for (int first = 0; first < 2 * width; first += width) {
      List<Proc.Bind> binds =
          IntStream.range(first, first + width)
              .mapToObj(i -> new Proc.Bind(text("n" + i), Shape.plain(FIELDS), wildcards(), false))
              .toList();
      Body body = new Body(List.of(), Proc.NIL);
      stage.deploy(program(2, new Proc.Receive(0, binds, false, Linear.of(1), body, null)));
    }
    stage.settle();
    for (int i = 0; i < 2 * width; i++) {
      Proc message = send(text("n" + i), Shape.plain(FIELDS), copies(FIELDS, slot(1)));
      stage.deploy(program(3, let(nestedLists(), binder(1), message)));
    }
    stage.settle();
  }

  private static void readTwice(Stage stage) {
    stage.deploy(
        """
        new nest, gather, fill, shelf, look, take, out(`rho:io:stdout`) in {
          publish look | nest!(0, 50) |
          contract nest(@v, @n) = { if (n > 0) { nest!([v], n - 1) } else { gather!(v, [], 100) } } |
          contract gather(@v, @all, @n) = {
            if (n > 0) {
              new a in { gather!(v, all ++ [(*a, *out, { a!(n) | "x" }, v)], n - 1) }
            } else { fill!(all, 28) }
          } |
          contract fill(@v, @key) = {
            if (key > 0) { shelf!([key], v, v.slice(1, 99), { key : v.slice(0, 90) }, v) | fill!(v, key - 1) }
          } |
          contract look() = { for (@[1], _, _, _, _ <<- shelf) { take!(28) } } |
          contract take(@n) = {
            if (n > 0) {
              for (_, @a, @b, @c, @d <- shelf) {
                out!([a.nth(99), a.toByteArray().length(), b.nth(7), c.keys(), a == d]) | take!(n - 1)
              }
            }
          }
        }""");
    stage.settle();
    stage.readPages("look");
    stage.deploy("import look\nlook!()");
    stage.settle();
  }

  /** Parks a receive on an open name, which captures a value 60 times. */
  private static Program waiter(int name, Expr value) {
    Proc.Bind bind = bind(text("n" + name), Shape.plain(0));
    Proc parked = receive(bind, Linear.of(1), Collections.nCopies(60, 1), Proc.NIL);
    return program(4, let(value, binder(1), parked));
  }

  /** 64 KiB of lists that are 62 deep. */
  private static Expr nestedLists() {
    Data nest = new Data.ListOf(List.of());
    for (int depth = 1; depth < 62; depth++) {
      nest = new Data.ListOf(List.of(nest));
    }
    return listOf(130, new Expr.Const(nest));
  }

  /** One activation that sends on what the registry has under some printed URIs. */
  static VerifiedProgram copying(List<String> uris) {
    Proc[] sends =
        uris.stream()
            .map(uri -> apply(Op.LOOKUP, new Expr.Const(new Data.Uri(uri.replace("`", "")))))
            .map(found -> send(text("copies"), Shape.plain(1), found))
            .toArray(Proc[]::new);
    return Checker.check(ProgramCodec.encode(program(0, par(sends)))).orThrow();
  }

  private static Program program(long bound, Proc body) {
    return new Program(Header.PLAIN, Linear.of(bound + 200), par(body), "");
  }

  private static List<Pattern> wildcards() {
    return Collections.nCopies(FIELDS, Pattern.WILDCARD);
  }

  private static Expr listOf(int count, Expr item) {
    return apply(Op.LIST, copies(count, item));
  }

  private static Expr[] copies(int count, Expr item) {
    return Collections.nCopies(count, item).toArray(Expr[]::new);
  }
}
