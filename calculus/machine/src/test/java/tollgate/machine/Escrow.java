package tollgate.machine;

import static tollgate.machine.Snippets.pick;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import tollgate.machine.Snippets.Typed;

/**
 * A generated contract that owes a carrier 500 tokens at its close, and all that callers add. It
 * prints {@code "served"} for each call that changes its state, and at the close how many did.
 *
 * @param upgrade the source of a second version, or an empty text
 * @param types those that its author expects of the call's two values
 */
record Escrow(String source, String upgrade, List<String> types) {
  static final long CLOSE_MS = 100_000;

  /** How the count {@code n}, two values and the pay are kept. */
  private record Store(String take, String put, String first, String more, String all) {
    Store(String take, String put) {
      this(take, put, "draw(wallet, 500)", "join(pay, offer)", "pay");
    }

    String put(String n, String x, String y, String pay) {
      return put.formatted(n, x, y, pay);
    }
  }

  private static final List<Store> STORES =
      List.of(
          new Store("@n, @x, @y, @pay <- state", "state!(%s, %s, %s, %s)"),
          new Store("@\"k\", @n, @x, @y, @pay <- state", "state!(\"k\", %s, %s, %s, %s)"),
          new Store("@n, @(x, y), @pay <- state", "state!(%s, (%s, %s), %s)"),
          new Store("@n, @x, @y <- state & @pay <- pot", "state!(%s, %s, %s) | pot!(%s)"),
          new Store(
              "@n, @x, @y, @pay <- state",
              "state!(%s, %s, %s, %s)",
              "{0: draw(wallet, 500)}",
              "pay.set(0, join(pay.get(0), offer))",
              "pay.get(0)"));

  /** {@code PUT} changes the state, and {@code KEEP} puts it back as it was. */
  private static final List<String> CALLS =
      """
      contract call(FIELDS) = { for (TAKE) { WORK | PUT } }
      contract call(FIELDS) = { for (TAKE) { if (TEST) { WORK | PUT } else { KEEP } } }
      contract call(FIELDS) = { for (TAKE) { try { WORK | PUT } else { KEEP } } }
      contract call(FIELDS) = { for (TAKE) { WORK | PUT } until now() + 5 else { Nil } }
      contract call(FIELDS) = { for (TAKE) { PUT | for (_ <<- rate) { WORK } } }
      contract call(FIELDS) = { for (TAKE) { WORK | for (_ <<- rate) { PUT } } }
      contract call(FIELDS) = { for (TAKE; _ <<- rate) { WORK | PUT } }
      contract call(FIELDS) = { for (TAKE & @r <- rate) { WORK | PUT | rate!(r) } }
      contract call(FIELDS) = { for (TAKE) { deposit(draw(payer, 1, 3), payer) | WORK | PUT } }
      contract call(FIELDS) = { for (TAKE) { next!(HAND) } } | contract next(HANDED) = { WORK | PUT }
      contract call(FIELDS) = { for (TAKE) { next!(HAND) at now() + 5 } } | for (HANDED <= next) { WORK | PUT }
      contract call(FIELDS) = { for (TAKE) { new own in { own!(HAND) | for (HANDED <- own) { WORK | PUT } } } }
      contract call(FIELDS) = { for (TAKE) { new job in { job!({ WORK }) | for (code <- job) { *code | PUT } } } }
      contract call(FIELDS) = { next!(a, b, offer) } | contract next(@a, @b, @offer) = { for (TAKE) { WORK | PUT } }
      contract call(FIELDS) = { next!(a, b, offer) } | for (@a, @b, @offer <= next & EACH) { WORK | PUT }
      contract call(FIELDS) = { next!(a, b, offer) at now() + 5 } | for (@a, @b, @offer <= next & EACH) { WORK | PUT }
      contract call(FIELDS) = { next!(a, b, offer) } | for (@a, @b, @offer <= next & EACH) { WORK | PUT | if (n < 0) { next!(a, b, ()) } }
      contract call(FIELDS) = { next!(a, b, offer) } | loop!() | contract loop() = { for (@a, @b, @offer <- next & TAKE) { WORK | PUT | loop!() } }
      for (FIELDS <= call & EACH) { WORK | PUT }
      for (FIELDS <= call & EACH) { WORK | for (_ <<- rate) { PUT } }
      for (FIELDS <= call & EACH) { WORK | next!(HAND) } | contract next(HANDED) = { PUT }
      for (FIELDS <= call & EACH) { deposit(draw(payer, 1, 3), payer) | WORK | PUT }
      upgradable<400> contract call(FIELDS) keeps state, pot = { for (SORTED) { WORK | PUT } }"""
          .lines()
          .toList();

  private static final List<String> CLOSES =
      """
      ended!() at TIME | for (<- ended; TAKE) { END } | contract close() = { Nil }
      ended!() at TIME | for (<- ended & TAKE) { END } | contract close() = { Nil }
      ended!() at TIME | for (<= ended & EACH) { END } | contract close() = { Nil }
      for (<- ended) { Nil } until TIME else { for (TAKE) { END } } | contract close() = { Nil }
      ended!() at TIME | contract ended() = { for (TAKE) { END } } | contract close() = { if (caller() == deployer()) { ended!() } }
      contract close() = { if (caller() == deployer()) { for (TAKE) { END } } }
      contract close() = { if (now() >= TIME) { for (TAKE) { END } } }
      contract close() = { if (now() >= TIME) { ended!() } } | for (<- ended & TAKE) { END }
      contract close() = { if (now() >= TIME) { ended!() } } | for (<= ended & EACH) { END }
      contract close() = { if (now() >= TIME) { for (TAKE) { ended!(n, x, y, pay) } } } | contract ended(@n, @x, @y, @pay) = { END }"""
          .lines()
          .toList();

  static Escrow of(Random random) {
    List<Typed> call = List.of(typed("a", random), typed("b", random));
    List<Typed> kept =
        List.of(
            random.nextBoolean() ? new Typed("x", call.getFirst().type()) : typed("x", random),
            typed("y", random),
            new Typed("n", "Int"));
    List<Typed> all = new ArrayList<>(call);
    all.addAll(kept);
    all.add(new Typed("count(offer)", "Int"));

    Store store = pick(STORES, random);
    String calls = pick(CALLS, random);
    String end =
        "%s | deposit(%s, carrier) | out!(n)%s"
            .formatted(
                sometimes(new Snippets(random, kept), random),
                store.all(),
                random.nextBoolean() ? " | retire()" : "");
    String body =
        String.join(
            " |\n",
            "publish call | publish close | rate!(1)",
            store.put("0", first(kept.get(0), random), first(kept.get(1), random), store.first()),
            serving(calls, store, all, random)
                .replace(
                    "FIELDS",
                    "%s, %s, @offer: Stack"
                        .formatted(field(call.get(0), random), field(call.get(1), random))),
            taking(pick(CLOSES, random), store, all)
                .replace("TIME", "" + CLOSE_MS)
                .replace("END", end));
    String second =
        "upgrade contract call(@a, @b, @offer: Stack) keeps state, pot = { for (SORTED) { WORK | PUT } }";
    return new Escrow(
        """
        param carrier: Address
        purse wallet
        new out(`rho:io:stdout`), call, close, state, pot, rate, next, loop, ended in %s"""
            .formatted(Snippets.withHelpers(body)),
        calls.startsWith("upgradable")
            ? "param carrier: Address\nimport call from \"first\"\nnew out(`rho:io:stdout`) in "
                + Snippets.withHelpers(serving(second, store, all, random))
            : "",
        call.stream().map(Typed::type).toList());
  }

  private static String serving(String shape, Store store, List<Typed> all, Random random) {
    Snippets snippets = new Snippets(random, all);
    String x = random.nextInt(4) == 0 ? "a" : snippets.expression(all.get(2).type());
    String y = random.nextBoolean() ? "y" : snippets.expression(all.get(3).type());
    return taking(shape, store, all)
        .replace("HANDED", "@n, @x, @y, @pay, @a, @b, @offer")
        .replace("HAND", "n, x, y, pay, a, b, offer")
        .replace("KEEP", store.put("n", "x", "y", "pay"))
        .replace("PUT", store.put("n + 1", x, y, store.more()) + " | out!(\"served\")")
        .replace("TEST", snippets.expression("Bool"))
        .replace("WORK", sometimes(snippets, random));
  }

  private static String taking(String shape, Store store, List<Typed> all) {
    String sorted =
        store
            .take()
            .replace("@n", "@n: Int")
            .replace("@x", "@x: " + all.get(2).type())
            .replace("@y", "@y: " + all.get(3).type())
            .replace("@pay", "@pay: Stack");
    return shape
        .replace("SORTED", sorted)
        .replace("TAKE", store.take())
        .replace("EACH", store.take().replace("<-", "<="));
  }

  private static String sometimes(Snippets snippets, Random random) {
    return random.nextInt(3) == 0 ? "Nil" : snippets.statement();
  }

  private static Typed typed(String name, Random random) {
    return new Typed(name, random.nextInt(4) == 0 ? "Int" : pick(Snippets.TYPES, random));
  }

  private static String first(Typed variable, Random random) {
    return random.nextInt(8) == 0 ? "Nil" : Snippets.literal(variable.type(), random);
  }

  private static String field(Typed variable, Random random) {
    String sort = variable.type().equals("Int") && random.nextBoolean() ? "Nat" : variable.type();
    return "@" + variable.code() + (random.nextInt(6) == 0 ? "" : ": " + sort);
  }
}
