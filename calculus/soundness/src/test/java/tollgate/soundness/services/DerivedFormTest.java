package tollgate.soundness.services;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Budget;
import tollgate.machine.Progress;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.runtime.DirectCall;
import tollgate.runtime.Result;
import tollgate.soundness.Exchange;

/**
 * A service is a derived form. The examples and their translations into plain Rholang get the same
 * random calls, several in a cut. They must give the same results, reasons, events and payments.
 */
class DerivedFormTest {
  private static final int SEEDS = 100;
  private static final List<String> USERS = List.of("ann", "bob", "cy");

  /** The first argument of every caller. */
  private static final Data LOT = new Data.Text("7");

  /** Money comes in multiples of this, so fuel and deposits, which differ, can be rounded off. */
  private static final long COIN = 1_000_000;

  /** The same caller or publisher in each form. */
  private record Twins(VerifiedProgram service, VerifiedProgram plain) {}

  private record Call(String user, Twins program, List<Data> arguments) {}

  private final Set<String> seen = new TreeSet<>();

  @Test
  void anAuctionIsItsTranslation() {
    Twins auction = twins("auction");
    Twins bid = caller("auction", "bid", "amount: Nat", "draw(wallet, amount)", false);
    Twins close = caller("auction", "close", "", "", false);
    Twins leading = caller("auction", "leading", "", "", true);
    for (int seed = 0; seed < SEEDS; seed++) {
      List<Data> terms = List.of(LOT, new Data.Int(3 * COIN), new Data.Int(40));
      compare(
          seed,
          new Call("ann", auction, terms),
          random ->
              switch (random.nextInt(10)) {
                case 0 -> call(random, close);
                case 1, 2 -> call(random, leading);
                default -> call(random, bid, new Data.Int(random.nextInt(20) * COIN));
              });
    }
    assertThat(String.join("\n", seen))
        .contains(
            "below the", "the best bid is", "only the seller", "has ended", "outbid", "closed");
  }

  @Test
  void aRegistryIsItsTranslation() {
    Twins registry = twins("registry");
    Twins register = caller("registry", "register", "profile: String<1000>", "profile", false);
    Twins leave = caller("registry", "leave", "", "", false);
    Twins lookUp = caller("registry", "lookUp", "carrier: Address", "carrier", true);
    for (int seed = 0; seed < SEEDS; seed++) {
      compare(
          seed,
          new Call("ann", registry, List.of()),
          random ->
              switch (random.nextInt(5)) {
                case 0 -> call(random, leave);
                case 1, 2 -> call(random, register, new Data.Text("lorries: " + random.nextInt(9)));
                default ->
                    call(random, lookUp, Values.toData(Values.of(Hash.ofText(user(random)))));
              });
    }
    assertThat(String.join("\n", seen)).contains("\"\"", "lorries: 0", "lorries: 8");
  }

  private void compare(int seed, Call publisher, Function<Random, Call> nextCall) {
    Random random = new Random(new Random(seed).nextLong());
    Market market = new Market();
    Exchange plain = new Exchange(Budget.DEFAULT);
    List<Hash> imports = new ArrayList<>();
    for (int cut = 0; cut < 14; cut++) {
      List<Call> calls =
          cut == 0
              ? List.of(publisher)
              : Stream.generate(() -> nextCall.apply(random)).limit(random.nextInt(4)).toList();
      List<DirectCall> signed =
          calls.stream().map(it -> sign(market, it, List.copyOf(imports))).toList();
      calls.forEach(it -> plain.submit(it.user(), it.program().plain(), it.arguments()));
      int elapsedMs = random.nextInt(3, 6);
      market.cut(elapsedMs, signed);
      plain.cut(elapsedMs);
      // The end that a call brings on runs in the next cut.
      market.cut(0, List.of());
      plain.cut(0);
      if (cut == 0) {
        imports.add(signed.getFirst().id());
      }

      List<Progress> progress = market.results.stream().map(Result::progress).toList();
      assertThat(answers(progress)).as("seed %d", seed).isEqualTo(answers(plain.progress));
      assertThat(events(progress)).as("seed %d", seed).isEqualTo(events(plain.progress));
      for (String user : USERS) {
        assertThat(coins(market.balances.get(Hash.ofText(user)) - Market.WEALTH))
            .as("seed %d: what %s gained", seed, user)
            .isEqualTo(coins(plain.gain(user)));
      }
    }
    assertThat(plain.notices()).isEmpty();
    seen.addAll(plain.output());
    seen.addAll(events(plain.progress));
  }

  /** Each call's result, or why it aborted. Both forms give their deployments the same ids. */
  private static Map<Hash, String> answers(List<Progress> progress) {
    Map<Hash, String> answers = new TreeMap<>();
    for (Progress it : progress) {
      it.output().forEach(line -> answers.merge(it.deployment(), line, String::concat));
      it.notices()
          .forEach(why -> answers.merge(it.deployment(), '"' + why.detail() + '"', String::concat));
    }
    return answers;
  }

  private static List<String> events(List<Progress> progress) {
    return progress.stream()
        .flatMap(it -> it.events().stream())
        .map(event -> event.topic() + " " + event.text())
        .toList();
  }

  private static long coins(long tokens) {
    return Math.round((double) tokens / COIN);
  }

  private static DirectCall sign(Market market, Call call, List<Hash> imports) {
    VerifiedProgram program = call.program().service();
    List<Hash> purses =
        nCopies(program.program().header().purses().size(), Hash.ofText(call.user()));
    return market.sign(program.instantiate(call.arguments(), purses).instanceOrThrow(), imports);
  }

  private static Call call(Random random, Twins program, Data... arguments) {
    return new Call(
        user(random), program, Stream.concat(Stream.of(LOT), Stream.of(arguments)).toList());
  }

  private static String user(Random random) {
    return USERS.get(random.nextInt(USERS.size()));
  }

  private static Twins twins(String example) {
    return prove(service(example), translation(example));
  }

  private static Twins caller(
      String example, String method, String parameter, String argument, boolean isView) {
    String header =
        "param lot: String<64>"
            + (parameter.isEmpty() ? "" : ", " + parameter)
            + "\npurse wallet\n";
    String label = example.equals("auction") ? "\"lot/\" ++ lot" : "\"carriers\"";
    String block = isView ? "return (\"gives\", it.%s(%s))" : "it.%s(%s); return \"done\"";
    String plain =
        """
        import %1$s from "%3$s"
        new ok, no, out(`rho:io:stdout`) in {
          %1$s!(%2$s *ok, *no) | for (@why <- no) { out!(why) } | for (@x <- ok) { out!(%4$s) }
        }"""
            .formatted(
                method,
                argument.isEmpty() ? "" : argument + ",",
                example,
                isView ? "(\"gives\", x)" : "\"done\"");
    return prove(
        header
            + "import service it = %s from \"%s\"\natomic as wallet { %s }"
                .formatted(label, example, block.formatted(method, argument)),
        header.replaceAll("<\\d+>", "") + plain);
  }

  private static Twins prove(String service, String plain) {
    return new Twins(
        prove(service, DerivedFormTest::service), prove(plain, DerivedFormTest::translation));
  }

  private static VerifiedProgram prove(String source, Function<String, String> imports) {
    Options options = Options.DEFAULT.withImports(Imports.fromSources(imports));
    return Prover.prove(source, options).orThrow().program();
  }

  private static String service(String example) {
    return read("examples/services", example);
  }

  private static String translation(String example) {
    return read("calculus/soundness/src/test/resources/translations", example);
  }

  private static String read(String folder, String example) {
    try {
      return Files.readString(
          Path.of(System.getProperty("tollgate.root"), folder, example + ".rho"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
