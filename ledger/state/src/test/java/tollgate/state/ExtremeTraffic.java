package tollgate.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.PublicKey;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Guardians;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.KeyLimits;
import tollgate.protocol.Movements;
import tollgate.protocol.Owner;
import tollgate.protocol.Owners;
import tollgate.protocol.Role;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.state.CheckedCut.Entry;

/** Draws deployments of every kind: plain contracts, services, accounts, and mere weight. */
final class ExtremeTraffic {
  private static final String LOOP =
      "param k: Nat\nnew go in { go!(k) | contract go(@n) = { if (n > 0) { go!(n - 1) } } }";

  private static final String TILL =
      """
      param n: String, endMs: Int
      new till, box, spin, wake, stop in {
        publish till as "till/" ++ n |
        contract till(@how: Nat, @pay: Stack) = {
          match how {
            0 => deposit(pay, caller())
            1 => { emit(1 / (how - 1)) | deposit(pay, deployer()) }
            2 => box!(pay)
            3 => wake!(pay) at now() + 700
            4 => spin!(60, pay)
            5 => { for (@old: Stack <- box) { deposit(join(old, pay), deployer()) } }
            _ => Nil
          }
        } |
        contract wake(@pay: Stack) = { deposit(pay, deployer()) } |
        contract spin(@i: Nat, @pay: Stack) = { if (i > 0) { spin!(i - 1, pay) } else { Nil } } |
        stop!() at endMs | for (<- stop) { retire() }
      }
      """;

  private static final String BANK =
      """
      param n: String<8>, endMs: Int
      purse owner
      import till = "till/" ++ n from "till.rho"
      service "bank/" ++ n ends never upgradable by owner after 200 {
        freezable asset coin
        table kept: Address -> Stack
        method put(pay: Stack) { kept.put(caller(), join(kept.take(caller()) else (), pay, caller())) }
        method take(i: Nat): Stack { require i != 3 else "deep"; return kept.take(caller()) else () }
        method pass(how: Nat, pay: Stack) { till!(how, pay) else refund(pay); require how != 8 else "sent" }
        method issue(to: Address, how: Nat) { freeze(coin, to, false); deposit(mint(coin, 1 + how), to); freeze(coin, to, how == 2) }
      }
      """;

  private static final String SHOP =
      """
      param n: String<8>, endMs: Int
      purse owner
      import till = "till/" ++ n from "till.rho"
      import service bank = "bank/" ++ n from "bank.rho"
      service "shop/" ++ n ends by endMs to owner {
        cell pot: Stack
        cell fuel: Stack
        table rows: Nat -> Stack
        table lines: (Nat, Nat) -> Wide
        method send(how: Nat, pay: Stack) { till!(how, pay) else { rows.put(how, pay) } }
        method chain(how: Nat, pay: Stack) {
          bank.put(pay.split(1) else ())
          bank.pass(how, pay)
          till!(how, bank.take(how))
        }
        method keep(how: Nat, pay: Stack) { pot = join(pot, pay, caller()) }
        method sweep(how: Nat, pay: Stack) { till!(how, join(collect(), pay, self())) }
        method coins(how: Nat, pay: Stack) { bank.issue(caller(), how); bank.issue(self(), how); refund(pay) }
        method toil(how: Nat, pay: Stack) {
          refund(pay)
          let some = [1, 2, 3, 4, 5, 6, 7, 8]
          each a in some { each b in some { lines.put((a, b + how), (lines.get((a, b)) else 0) + 1) } }
        }
        method later(how: Nat, pay: Stack) { ring(how, pay) at now() + 100 * how else return }
        method risk(how: Nat, pay: Stack) { try dare(how, pay) at now() + 100 * how }
        method beat(how: Nat, pay: Stack) { fuel = pay; tick(how) at now() + 50 from fuel else return }
        private method ring(how: Nat, pay: Stack) { till!(how, pay) else refund(pay) }
        private method dare(how: Nat, pay: Stack) { bank.pass(how, pay) }
        private method tick(how: Nat) { tick(how) at now() + 50 from fuel else return }
        on end { till!(2, pot) else deposit(pot, owner) }
      }
      """;

  private static final String DESK =
      """
      param n: String<8>, endMs: Int
      purse owner
      service "desk/" ++ n ends by endMs to owner {
        cell isOpen: Bool = true
        table held: Nat -> Stack
        method enter(how: Nat, pay: Stack) { require isOpen else "shut"; held.put(how, pay) }
        method pause(how: Nat, pay: Stack) { refund(pay); turn() at now() + 30 * how else endAt(now()) }
        method close(how: Nat, pay: Stack) { refund(pay); require how < 2 else "not yet"; endAt(now() + 300 * how) }
        private method turn() { isOpen = isOpen == false }
      }
      """;

  private static final List<String> METHODS =
      List.of(
          "shop.send",
          "shop.chain",
          "shop.keep",
          "shop.sweep",
          "shop.coins",
          "shop.toil",
          "shop.toil",
          "shop.later",
          "shop.risk",
          "shop.beat",
          "desk.enter",
          "desk.enter",
          "desk.pause",
          "desk.close");

  private static final Options OPTIONS =
      Options.DEFAULT
          .allowingFaults()
          .withImports(
              Imports.fromSources(
                  Map.of("till.rho", TILL, "bank.rho", BANK, "shop.rho", SHOP, "desk.rho", DESK)
                      ::get));

  private static final Map<String, VerifiedProgram> PROVED = new ConcurrentHashMap<>();

  private static final Data NEXT_BANK =
      blob(
          Prover.proveUpgrade(
                  BANK.replace("table kept", "cell added: Nat = 1\ntable kept"),
                  OPTIONS,
                  prove(BANK).program())
              .orThrow()
              .program()
              .bytes());

  /** Contracts that one user has deployed together, by the first words of their labels. */
  private record Street(int user, String name, Map<String, Hash> pins) {}

  private final Exchange exchange;
  private final Random random;
  private final RandomHistory plain;
  private final List<Street> streets = new ArrayList<>();

  ExtremeTraffic(Exchange exchange, Random random) {
    this.exchange = exchange;
    this.random = random;
    this.plain = new RandomHistory(exchange, random);
  }

  /** Usually one. Those that need each other come in the order in which they can run. */
  List<Entry> next() {
    int kind = random.nextInt(40);
    if (streets.isEmpty() || kind == 0) {
      return street();
    }
    return List.of(
        switch (kind) {
          case 1 -> random.nextInt(4) == 0 ? plain.leave() : upgrade();
          case 2, 3, 4, 5 -> ofAnAccount();
          case 6, 7, 8, 9 -> plain.odd();
          case 10, 11, 12 -> filler(user());
          default -> kind < 24 ? plain.honest() : call(user());
        });
  }

  /** What a crowd sends. */
  Entry filler(int user) {
    return switch (random.nextInt(8)) {
      case 0 -> exchange.deploy(user, LOOP, new Data.Int(oneOf(9, 99, 99, 500, 4_000)));
      case 1, 2 -> exchange.transfer(user, random.nextInt(12), oneOf(0, 1, 5, 400, 1000));
      case 3 -> exchange.deploy(user, "param x: ByteArray\nNil", weight());
      case 4, 5 -> streets.isEmpty() ? plain.honest() : call(user);
      default -> exchange.deploy(user, "Nil");
    };
  }

  /** A message that stays for good. */
  Entry hoard(int bytes) {
    return exchange.deploy(
        random.nextInt(3), "param x: ByteArray\n@\"hoard\"!(x)", blob(new byte[bytes]));
  }

  private List<Entry> street() {
    Street street = new Street(random.nextInt(6), "s" + streets.size(), new ConcurrentHashMap<>());
    streets.add(street);
    return List.of(
        publish(street, "till", TILL),
        publish(street, "bank", BANK, "till"),
        publish(street, "shop", SHOP, "till", "bank"),
        publish(street, "desk", DESK));
  }

  private Entry publish(Street street, String label, String source, String... imports) {
    Data endMs = new Data.Int(exchange.nowMs + oneOf(1_500, 5_000, 100_000, 2_000_000));
    Entry entry = deploy(street.user(), source, street, List.of(endMs), imports);
    street.pins().put(label, entry.authorized().id());
    return entry;
  }

  private Entry call(int user) {
    String method = METHODS.get(random.nextInt(METHODS.size()));
    String label = method.substring(0, method.indexOf('.'));
    String block =
        """
        param n: String<8>, how: Nat, amount: Nat, weight: Bytes<9000>
        purse wallet
        import service %s = "%1$s/" ++ n from "%1$s.rho"
        atomic as wallet { %s(how, draw(wallet, amount)); require amount != 6 else "late" }"""
            .formatted(label, method);
    Data amount = new Data.Int(oneOf(0, 1, 3, 6, 9, 60));
    Data weight = random.nextInt(12) == 0 ? weight() : blob(new byte[0]);
    List<Data> arguments = List.of(new Data.Int(random.nextInt(9)), amount, weight);
    return deploy(user, block, recentStreet(), arguments, label);
  }

  private Entry upgrade() {
    String block =
        """
        param n: String<8>, code: Bytes<49152>
        purse wallet
        import service bank = "bank/" ++ n from "bank.rho"
        atomic as wallet { bank.upgrade(code) }""";
    Street street = recentStreet();
    return deploy(street.user(), block, street, List.of(NEXT_BANK), "bank");
  }

  private Street recentStreet() {
    return streets.get(random.nextInt(Math.max(0, streets.size() - 2), streets.size()));
  }

  /** Now and then it pins a deployment that never comes. */
  private Entry deploy(int user, String source, Street street, List<Data> more, String... imports) {
    List<Data> arguments = new ArrayList<>(more);
    arguments.addFirst(new Data.Text(street.name()));
    Hash publisher = Exchange.main(street.user()).address();
    return exchange.deploy(
        user,
        prove(source),
        intent -> {
          for (String label : imports) {
            Hash pin = random.nextInt(40) == 0 ? Hash.ofText("never") : street.pins().get(label);
            intent.importing(new Import(publisher, label + "/" + street.name(), pin));
          }
          return intent.arguments(arguments);
        });
  }

  /** Of the last two users, by the owners that they have now. */
  private Entry ofAnAccount() {
    int user = Exchange.USERS - 1 - random.nextInt(2);
    Owners first = Owners.first(key(user));
    Owners now = exchange.ledger.proveOwners(first.address()).owners().orElse(first);
    Owners recovered = now.recoveredBy(1, List.of(key(10)));
    Entry empty = exchange.deploy(user, EmptyBlock.PROGRAM, it -> it);
    UnaryOperator<Intent> signed = it -> it.approvedBy(now.name(), now.keys());
    int kind = random.nextInt(10);
    if (kind < 4) {
      Owners next = changed(now, user);
      return Resigning.with(empty, it -> signed.apply(it).changingTo(next));
    } else if (kind == 4) {
      return Resigning.with(empty, it -> proposal(it, recovered));
    } else if (kind == 5) {
      return Resigning.with(
          empty,
          it -> it.changingTo(recovered).approvedAs(Role.SUCCESSORS, now.name(), recovered.keys()));
    } else if (kind < 8 && !now.limited().isEmpty()) {
      Owner limited = now.limited().getFirst().holder();
      return Resigning.with(filler(user), it -> it.limitedTo(now.name(), limited));
    }
    return Resigning.with(exchange.transfer(user, 1, 2), signed);
  }

  private Owners changed(Owners now, int user) {
    List<KeyLimits.Allowance> allowance = List.of(new KeyLimits.Allowance(Movements.TOKEN, 500));
    return switch (random.nextInt(4)) {
      case 0 -> now.replacedBy(1, List.of(key(user), key(11 + random.nextInt(2))));
      case 1 -> now.guardedBy(1, List.of(key(13)), Guardians.DELAY_MS_MIN);
      case 2 ->
          now.limited().isEmpty()
              ? now.allowing(
                  key(14), new KeyLimits(1L << 50, 5_000, allowance, true, List.of(), List.of()))
              : now.revoking(key(14));
      default -> now.renewed();
    };
  }

  /** User 0 pays. */
  private static Intent proposal(Intent like, Owners next) {
    return Intent.builder(like.domain(), like.program(), like.window(), like.nonce())
        .signer(next.name())
        .signer(key(0))
        .purse(Exchange.main(0))
        .build()
        .changingTo(next)
        .approvedAs(Role.GUARDIANS, next.name(), List.of(new Owner(key(13), 0)));
  }

  private static VerifiedProgram prove(String source) {
    return PROVED.computeIfAbsent(source, _ -> Prover.prove(source, OPTIONS).orThrow().program());
  }

  private static PublicKey key(int user) {
    return DevelopmentPurses.key(user).publicKey();
  }

  private static Data blob(byte[] bytes) {
    return new Data.Blob(Bytes.wrap(bytes));
  }

  private Data weight() {
    return blob(new byte[oneOf(400, 2_000, 9_000)]);
  }

  private int user() {
    return random.nextInt(Exchange.USERS);
  }

  private int oneOf(int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
