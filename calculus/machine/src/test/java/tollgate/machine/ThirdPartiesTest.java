package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Proof;
import tollgate.prover.Prover;

/**
 * An escrow that proves with no flag pays its carrier, whatever a stranger has left in its state,
 * or with the honest programs that it asks or pays. Each test tries every combination of its lists.
 */
class ThirdPartiesTest {
  /** {@code DESK} is what it answers with, until a stranger lists something else. */
  private static final List<String> DIRECTORIES =
      List.of(
          "contract list(@it) = { for (_ <- desks) { desks!(it) } }",
          "contract list(@it) = { emit(\"closed\") }");

  /** A desk, and how the escrow pays a fee at it. */
  private static final List<List<String>> DESKS =
      List.of(
          List.of("*till", "@desk!(())"),
          List.of("*till", "try { @desk!(()) } else { Nil }"),
          List.of("{\"till\": *till}", "@{desk.get(\"till\")}!(())"),
          List.of("{\"till\": *till}", "match desk { {\"till\": till} => @till!(()) }"),
          List.of("{\"till\": *till}", "try { @{desk.get(\"till\")}!(()) } else { Nil }"));

  private static final List<String> LISTINGS =
      List.of("7", "bundle0{*own}", "*own", "{\"till\": 7}", "{\"till\": bundle0{*own}}");

  @Test
  void noAnswerVoidsAnEscrow() {
    int proved = 0;
    for (String listing : DIRECTORIES) {
      for (List<String> desk : DESKS) {
        String directory =
            """
            new list, find, desks, till in { publish list | publish find | desks!(%s) | %s |
              contract till(@fee: Stack) = { Nil } |
              contract find(ret) = { for (@desk <<- desks) { ret!(desk) } } }"""
                .formatted(desk.getFirst(), listing);
        String escrow =
            """
            import find from "other"
            purse carrier
            new close, state in { publish close | state!(draw(payer, 5000)) |
              contract close() = { for (@pot <- state) { new ret in { find!(*ret) |
                for (@desk <- ret) { %s | deposit(pot, carrier) } } } } }"""
                .formatted(desk.getLast());
        for (String value : LISTINGS) {
          String attack = "import list\nnew own in list!(%s)".formatted(value);
          proved += paysItsCarrier(directory, escrow, attack, 5000) ? 1 : 0;
        }
      }
    }
    assertThat(proved).isEqualTo(7 * LISTINGS.size());
  }

  @Test
  void noEntryOfTheRegistryVoidsAnEscrow() {
    int proved = 0;
    for (String use :
        List.of("emit(rate + 1)", "@rate!(1)", "try { emit(rate + 1) } else { Nil }")) {
      String escrow =
          """
          purse carrier
          new close, choose, state, lookup(`rho:registry:lookup`) in {
            publish close | publish choose | state!(`rho:id:none`, draw(payer, 5000)) |
            contract choose(@uri) = { match uri { u /\\ Uri => for (_, @pot <- state) { state!(u, pot) } } } |
            contract close() = { for (@uri, @pot <- state) { new ret in { lookup!(uri, *ret) |
              for (@rate <- ret) { %s | deposit(pot, carrier) } } } } }"""
              .formatted(use);
      String attack =
          """
          import choose
          new own, ret, insert(`rho:registry:insertArbitrary`) in {
            insert!(bundle0{*own}, *ret) | for (@uri <- ret) { choose!(uri) } }""";
      proved += paysItsCarrier("Nil", escrow, attack, 5000) ? 1 : 0;
    }
    assertThat(proved).isPositive();
  }

  @Test
  void noPaymentWithManyHomesVoidsTheCloseThatPassesItOn() {
    String treasury =
        """
        new fund, state in { publish fund | state!(()) |
          contract fund(@m: Stack) = { for (@pot <- state) {
            let @all <- join(pot, rehome(m, deployer())) in
            split all at 1 into fee, rest { state!(rest) } else { state!(()) } } } }""";
    String attack =
        """
        import bid
        purse a, b
        new loop in { loop!(8200, draw(payer, 20000), ()) | contract loop(@i, @from, @all) = {
          if (i == 0) { bid!(all) } else { split from at 1 into x, less { split less at 1 into y, rest {
            loop!(i - 1, rest, join(all, join(rehome(x, a), rehome(y, b)))) } else { Nil } } else { Nil } } } }""";
    int proved = 0;
    for (String payment : List.of("best", "rehome(best, deployer())")) {
      String escrow =
          """
          import fund from "other"
          purse carrier
          new bid, close, state in { publish bid | publish close | state!(()) |
            contract bid(@offer: Stack) = { for (_ <- state) { state!(offer) } } |
            let @fee <- draw(payer, 9) in
            for (<- close & @best <- state) { fund!(%s) | deposit(fee, carrier) } }"""
              .formatted(payment);
      proved += paysItsCarrier(treasury, escrow, attack, 9) ? 1 : 0;
    }
    assertThat(proved).isPositive();
  }

  /** What is done with the item {@code s} of the map {@code all}, for a claim of {@code n}. */
  private static final List<String> CLAIMS =
      """
      split s at n into a, b { deposit(a, carrier) | state!({0: b}) } else { KEEP }
      split s at 10 into f, s { split s at n into a, b { deposit(join(f, a), carrier) | state!({0: b}) } else { state!(all) } } else { KEEP }
      new c in { c!(n <= 5000, s) | contract c(@true, @t) = { deposit(t, carrier) | state!({0: ()}) } | contract c(@false, _) = { state!(all) } }
      if (n <= 5000) { deposit(s, carrier) | state!({0: ()}) } else { KEEP }
      match n { 5000 => { deposit(s, carrier) | state!({0: ()}) }  _ => { KEEP } }"""
          .lines()
          .toList();

  /** How the item gets there. */
  private static final List<String> WAYS =
      """
      let @s <- all.get(0) in ?
      let @s <- join(all.get(0), ()) in ?
      new pay in { pay!(all, all.get(0), n) | contract pay(@all, @s, @n) = { ? } }
      new pay in { pay!(all, all.get(0), n) | for (@all, @s, @n <- pay) { ? } }
      new pay in { pay!(all, n) | contract pay(@all, @n) = { let @s <- all.get(0) in ? } }"""
          .lines()
          .toList();

  @Test
  void noClaimForTooMuchEmptiesAnItem() {
    int proved = 0;
    for (String claim : CLAIMS) {
      for (String way : WAYS) {
        for (String keep : List.of("state!(all)", "state!({0: join(s, ())})")) {
          String escrow =
              """
              purse carrier
              new claim, close, state in { publish claim | publish close | state!({0: draw(payer, 5000)}) |
                contract claim(@n: Nat) = { for (@all <- state) { %s } } |
                contract close() = { for (@all <- state) { deposit(all.get(0), carrier) } } }"""
                  .formatted(way.replace("?", claim.replace("KEEP", keep)));
          proved += paysItsCarrier("Nil", escrow, "import claim\nclaim!(9000)", 5000) ? 1 : 0;
        }
      }
    }
    assertThat(proved).isGreaterThan(3 * WAYS.size());
  }

  /**
   * A first value {@code x}, and the next, given a caller's new number {@code i} and text {@code
   * t}.
   */
  private static final List<List<String>> GROWTHS =
      List.of(
          List.of("[]", "x ++ [t]"),
          List.of("[]", "x.slice(0, 99) ++ [(i, NOTE)]"),
          List.of("[]", "[x.slice(0, 1)]"),
          List.of("[]", "x ++ [x.take(99)]"),
          List.of("[]", "(x ++ [(i, NOTE)]).toSet().toList()"),
          List.of("{}", "x.set(i, t)"),
          List.of("{}", "x.set(0, t)"),
          List.of("{}", "x.delete(0).set(i, NOTE)"),
          List.of("[]", "[t]"));

  @Test
  void noCallerGrowsAValueUntilTheCloseCannotReportIt() {
    String attack =
        """
        import add
        new loop in { loop!(70) | contract loop(@i) = { if (i > 0) { add!(i, "%s") | loop!(i - 1) } } }"""
            .formatted("€".repeat(1000));
    int proved = 0;
    for (List<String> growth : GROWTHS) {
      for (String test : List.of("true", "x.length() < 3", "x.length() < 50")) {
        for (String report :
            List.of("(x, x)", "[x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x, x]")) {
          String escrow =
              """
              purse carrier
              new add, close, state in { publish add | publish close | state!(%s, draw(payer, 5000)) |
                contract add(@i: Nat, @t: String) = { if (t.length() <= 1000) { for (@x, @pot <- state) {
                  if (%s) { state!(%s, pot) } else { state!(x, pot) } } } } |
                for (<- close & @x, @pot <- state) { emit(%s) | deposit(pot, carrier) } }"""
                  .formatted(growth.getFirst(), test, growth.getLast(), report)
                  .replace("NOTE", "[" + "i, ".repeat(70) + "i]");
          proved += paysItsCarrier("Nil", escrow, attack, 5000) ? 1 : 0;
        }
      }
    }
    assertThat(proved).isGreaterThanOrEqualTo(GROWTHS.size() - 1);
  }

  /** Returns whether it proved. */
  private static boolean paysItsCarrier(String other, String escrow, String attack, long due) {
    Options options = Options.DEFAULT.withImports(Imports.fromSources(_ -> other));
    if (!(Prover.prove(escrow, options) instanceof Proof proof)) {
      return false;
    }
    World world = new World().recounting(false);
    world.deploy("other", other);
    world.settle();
    world.deploy("ada", proof.program());
    world.settle();
    for (String source : List.of(attack, "import close\nclose!()")) {
      world.deploy("eve", source);
      world.settle();
    }
    assertThat(world.balance("ada.carrier")).as("%s%n%s%n%s", other, escrow, attack).isEqualTo(due);
    return true;
  }
}
