package tollgate.state;

import static tollgate.state.Exchange.USERS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import tollgate.crypto.PublicKey;
import tollgate.kernel.Data;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Guardians;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Role;
import tollgate.state.CheckedCut.Entry;
import tollgate.state.ServiceStory.Published;

/**
 * A seeded history of calls that race timers, ends, recoveries and each other, among strangers'
 * crowds. Each cut has one such call, so no outcome rests on the order within a cut. Every call and
 * timer reports the time that it saw, and how many came before it.
 */
final class RacingHistory {
  private static final int CUTS = 120;
  private static final int GUARDED = 5;
  private static final int GUARDIAN = 6;
  private static final int STRANGER = 7;
  private static final int[] DELAYS_MS = {0, 30, 50, 120, 400, 1_500};

  private static final String COUNTING =
      """
      cell seen: Wide
      method note(n: Nat) { seen = seen + 1; emit((n, now(), seen)); %s }
      method later(n: Nat, ms: Nat) { try note(n) at now() + ms }
      """;

  private static final String ENDING =
      """
      method extend(ms: Nat) { endAt(now() + ms) }
      on start { endAt(now() + 9000) }
      on end { emit(("end", now(), seen)) }
      """;

  private static final String BOOK =
      """
      new book, seen, tell, out(`rho:io:stdout`) in {
        publish book | seen!(0) |
        contract book(@n: Int, @ms: Int) = { if (ms < 0) { tell!(n) } else { tell!(n) at now() + ms } } |
        contract tell(@n: Int) = { for (@k <- seen) { out!((n, now(), k)) | seen!(k + 1) } }
      }""";

  private static final String MILL =
      """
      ends never {
        table lines: (Nat, Nat) -> Wide
        method grind() {
          let some = [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20]
          each a in some { each b in some { lines.put((a, b), (lines.get((a, b)) else 0) + 1) } }
        }
      }""";

  private static final String LOOP =
      "new go in { go!(300) | contract go(@n) = { if (n > 0) { go!(n - 1) } } }";

  private final Random random;
  private final Exchange exchange;
  private final ServiceStory story;

  /** The calls whose outcomes count, in order, each with a few words. */
  private final Map<Entry, String> racing = new LinkedHashMap<>();

  private final Owners first = Owners.first(keyOf(GUARDED));
  private final Owners guarded =
      first.guardedBy(1, List.of(keyOf(GUARDIAN)), Guardians.DELAY_MS_MIN);
  private final Owners taken = guarded.recoveredBy(1, List.of(keyOf(10)));
  private final Published desk;
  private final Published lot;
  private final Published porter;
  private final Published book;
  private final Published broker;
  private final Published mill;
  private final Entry auction;
  private final Entry escrow;

  /** It sets the scene. The recovery can be finished about three seconds later. */
  RacingHistory(long seed, Exchange exchange) {
    this.random = new Random(seed);
    this.exchange = exchange;
    this.story = new ServiceStory(exchange);
    settle(byOwner(first, guarded));
    settle(recovery(Role.GUARDIANS, new Owner(keyOf(GUARDIAN), 0)));
    exchange.nowMs += Guardians.DELAY_MS_MIN - 8_000;
    desk = publish(story.draft("desk", "ends never { " + COUNTING.formatted("") + " }"));
    porter =
        publish(
            story.draft(
                "porter", "ends never { " + COUNTING.formatted("desk.note(n)") + " }", desk));
    book = publish(story.draftPlain("book", BOOK));
    String sending = COUNTING.formatted("book!(n, -1) else abort \"gone\"");
    broker = publish(story.draft("broker", "ends never { " + sending + " }", book));
    mill = publish(story.draft("mill", MILL));
    String ending = COUNTING.formatted("") + ENDING;
    lot =
        publish(
            story.draft(
                "lot", "ends by %d to owner { %s }".formatted(exchange.nowMs + 7_000, ending)));
    auction = settle(exchange.auction("vase", 2_000 + random.nextInt(5_000)));
    escrow =
        settle(
            exchange.deploy(
                0,
                Exchange.example("escrow.rho"),
                new Data.Text("load"),
                Exchange.address(Exchange.main(1)),
                Exchange.address(Exchange.wallet(2)),
                new Data.Int(100),
                new Data.Int(exchange.nowMs + 2_000 + random.nextInt(4_000))));
  }

  /** Plays it to its end, and tells what became of each call and of the money. */
  List<String> outcomes() {
    for (int cut = 0; cut < CUTS; cut++) {
      List<Entry> lane = crowd();
      lane.add(random.nextInt(lane.size() + 1), racer(cut));
      exchange.cutOf(List.of(lane, crowd()));
    }
    // The same cuts on any ledger, until the last timer is due.
    for (int cut = 0; cut < 60; cut++) {
      exchange.cut();
    }
    exchange.runOut();
    List<String> outcomes = new ArrayList<>();
    racing.forEach((entry, words) -> outcomes.add(words + ": " + outcomeOf(entry)));
    // Services' messages have receipts of their own.
    exchange.receipts.stream()
        .flatMap(it -> it.effects().output().stream())
        .sorted()
        .forEach(outcomes::add);
    for (int user = 0; user < USERS; user++) {
      outcomes.add("wallet " + user + ": " + exchange.money(user));
    }
    outcomes.add("owners: " + exchange.ledger.proveOwners(first.address()).owners());
    return outcomes;
  }

  /** One that came too late did nothing, whether it was refused, dropped or bounced. */
  private String outcomeOf(Entry entry) {
    List<String> told =
        exchange.receipts.stream()
            .filter(it -> it.id().equals(entry.authorized().id()))
            .flatMap(
                it ->
                    Stream.concat(
                        it.effects().output().stream(),
                        it.effects().events().stream().map(event -> event.value())))
            .map(String::valueOf)
            .filter(it -> !it.contains("sent"))
            .sorted()
            .toList();
    return (exchange.fate(entry).equals("EXECUTED") ? "ran " : "did not run ") + told;
  }

  private Entry racer(int n) {
    int user = 1 + random.nextInt(4);
    int ms = DELAYS_MS[random.nextInt(DELAYS_MS.length)];
    Published service = List.of(desk, porter, broker, lot).get(random.nextInt(4));
    // The porter's timers call the desk, so none is due in the same millisecond as the desk's.
    return switch (random.nextInt(14)) {
      case 0, 1, 2 -> block(user, service, "note(n)", n, 0);
      case 3, 4, 5 ->
          block(user, service, "later(n, ms)", n, service.equals(porter) && ms > 0 ? ms + 7 : ms);
      case 6 -> block(user, lot, "extend(ms)", n, random.nextInt(20) == 0 ? ms : 1_500);
      case 7, 8 -> {
        String source = "param n: Int, ms: Int\nimport book from \"book.rho\"\nbook!(n, ms)";
        int delay = random.nextBoolean() ? ms : -1;
        yield race(
            "book %d %d".formatted(n, delay),
            story.entry(user, source, List.of(new Data.Int(n), new Data.Int(delay)), book));
      }
      case 9, 10 -> race("bid " + n, exchange.bid(user, "vase", auction, 1 + n / 20));
      case 11 ->
          race(
              "confirm " + n,
              exchange.call(
                  n < 30 ? 2 : 1,
                  Exchange.example("confirm.rho"),
                  escrow,
                  "confirm/load",
                  new Data.Text("load")));
      case 12 ->
          n < 40
              ? race("pay " + n, exchange.transfer(user, 0, 1))
              : race("cancel " + n, byOwner(guarded, guarded.renewed()));
      default -> race("finish " + n, recovery(Role.SUCCESSORS, taken.keys().getFirst()));
    };
  }

  private Entry block(int user, Published service, String call, int n, int ms) {
    String source =
        "param n: Nat, ms: Nat\nimport service %1$s from \"%1$s.rho\"\npurse wallet\natomic as wallet { %1$s.%2$s }"
            .formatted(service.label(), call);
    return race(
        "%s.%s %d %d".formatted(service.label(), call, n, ms),
        story.entry(user, source, List.of(new Data.Int(n), new Data.Int(ms)), service));
  }

  private Entry race(String words, Entry entry) {
    racing.put(entry, words);
    return entry;
  }

  private List<Entry> crowd() {
    List<Entry> crowd = new ArrayList<>();
    for (int left = random.nextInt(12) == 0 ? random.nextInt(80) : 0; left > 0; left--) {
      crowd.add(
          switch (random.nextInt(5)) {
            case 0 -> story.block(STRANGER, "mill.grind()", mill);
            case 1 ->
                story.block(STRANGER, "mill.grind(); if (false) { desk.note(0) }", mill, desk);
            case 2 -> exchange.deploy(STRANGER, LOOP);
            case 3 ->
                exchange.deploy(
                    STRANGER, "@\"nowhere\"!(1) | for (_ <- @\"nowhere\") { " + LOOP + " }");
            default -> story.block(STRANGER, "emit(1)");
          });
    }
    return crowd;
  }

  private Published publish(Published draft) {
    settle(draft.entry());
    return draft;
  }

  /** It takes as many cuts on any ledger. */
  private Entry settle(Entry entry) {
    exchange.cut(entry);
    for (int cut = 0; cut < 9; cut++) {
      exchange.cut();
    }
    return race("scene", entry);
  }

  private Entry byOwner(Owners present, Owners next) {
    return Resigning.with(
        exchange.deploy(GUARDED, EmptyBlock.PROGRAM, it -> it),
        it -> it.approvedBy(first.name(), present.keys()).changingTo(next));
  }

  private Entry recovery(Role role, Owner approver) {
    return Resigning.asRecovery(
        exchange.deploy(GUARDED, EmptyBlock.PROGRAM, it -> it), taken, role, approver);
  }

  private static PublicKey keyOf(int user) {
    return DevelopmentPurses.key(user).publicKey();
  }
}
