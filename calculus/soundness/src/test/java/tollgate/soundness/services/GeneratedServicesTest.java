package tollgate.soundness.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Header;
import tollgate.kernel.Program;
import tollgate.kernel.ProgramCodec;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Cost;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Term;
import tollgate.kernel.service.Type;
import tollgate.machine.Progress;
import tollgate.machine.value.Fault;
import tollgate.runtime.DirectCall;
import tollgate.runtime.Result;
import tollgate.runtime.asset.AssetMove;

class GeneratedServicesTest {
  private static final int SEEDS = Integer.getInteger("tollgate.seeds", 150);

  @Test
  void callsMatchTheModelWithinTheirConstants() {
    long calls = 0;
    long aborted = 0;
    long later = 0;
    long widened = 0;
    long partners = 0;
    Map<AssetMove.Kind, Integer> moves = new EnumMap<>(AssetMove.Kind.class);
    for (long seed = 0; seed < SEEDS; seed++) {
      Story story = seeded(seed, it -> new Story(it).run(40).windUp());
      for (Model.Party party : story.model.services.values()) {
        widened += party.service.tables().equals(party.first().service().tables()) ? 0 : 1;
        partners += party.imports.size() - party.call.imports().size();
      }
      for (Result result : story.market.results) {
        boolean isLater = result.progress().phase() == Progress.Phase.LATER;
        later += isLater && result.progress().reductions() > 0 ? 1 : 0;
        result.assets().forEach(it -> moves.merge(it.kind(), 1, Integer::sum));
        calls += isLater ? 0 : 1;
        aborted += isLater ? 0 : result.progress().notices().size();
      }
    }
    System.out.printf(
        "%d calls, %d aborted; %d timers and ends; %d widened, %d new imports; %s%n",
        calls, aborted, later, widened, partners, moves);
    assertThat(moves.values()).hasSize(AssetMove.Kind.values().length).allMatch(it -> it > SEEDS);
    assertThat(aborted).isBetween(calls / 20, calls * 2 / 3);
    assertThat(later).isGreaterThan(SEEDS);
    assertThat(List.of(widened, partners)).allMatch(it -> it > SEEDS / 10);
  }

  @Test
  void aRestartAfterEveryCutChangesNoRecord() {
    for (long seed = 0; seed < SEEDS / 15; seed++) {
      Story never = new Story(seed);
      Story always = new Story(seed);
      never.restartsInFour = 0;
      always.restartsInFour = 4;
      for (int cut = 0; cut < 30; cut++) {
        assertThat(always.run(1).market.state())
            .as("seed %d", seed)
            .isEqualTo(never.run(1).market.state());
      }
    }
  }

  @Test
  void anAbortForcedAtEachStepLeavesEveryRecordAsItWas() {
    long forced = 0;
    for (long seed = 0; seed < SEEDS / 10; seed++) {
      forced += seeded(seed, it -> abortEverywhere(new Story(it).run(12)));
    }
    System.out.printf("%d aborts forced%n", forced);
    assertThat(forced).isGreaterThan(10L * SEEDS);
  }

  @Test
  void noMutatedServiceMakesOrLosesATokenOrAnAssetOrPassesItsConstants() {
    long ran = 0;
    for (long seed = 0; seed < SEEDS / 5; seed++) {
      ran += seeded(seed, it -> runMutants(new Story(it).run(4)));
    }
    System.out.printf("%d mutants ran%n", ran);
    assertThat(ran).isGreaterThan(SEEDS);
  }

  /**
   * A block that assumes too little of a method is refused by the merge. Here it gets past, so the
   * machine stops the method at the very step, or unit of room, that the block chose.
   */
  private static int abortEverywhere(Story story) {
    int forced = 0;
    for (Model.Party party : story.living()) {
      for (Signature method : ProgramGenerator.offered(party.service)) {
        Cost full = method.cost();
        forced += starve(story, party, method, n -> new Cost(n, full.room(), full.work()));
        forced += starve(story, party, method, n -> new Cost(full.steps(), n, full.work()));
      }
    }
    return forced;
  }

  private static int starve(
      Story story, Model.Party party, Signature method, LongFunction<Cost> ration) {
    Market market = story.market;
    market.cut(0, List.of());
    List<Term> arguments =
        method.parameters().stream()
            .map(it -> it.type().hasStack() ? drawOf(it.type()) : new Term.Blank(it.type()))
            .toList();
    Term entry = new Term.Block(List.of(new Term.Invoke(0, 0, 0, 1, arguments), Term.UNIT));
    Map<Hash, Bytes> before = market.state();
    for (int allowed = 0; ; allowed++) {
      var assumed = List.of(List.of(method.exported().withCost(ration.apply(allowed))));
      Program block = ProgramGenerator.program("", assumed, null, entry);
      DirectCall call = story.sign(ProgramGenerator.verified(block), List.of(party.call.id()));
      Map<Hash, Long> balances = new HashMap<>(market.balances);
      Progress progress = market.cut(0, List.of(call)).getFirst().progress();
      if (progress.notices().stream().noneMatch(it -> it.reason() == Fault.Reason.RAN_DRY)) {
        return allowed;
      }
      balances.merge(call.instance().purses().getFirst(), -progress.reductions(), Long::sum);
      assertThat(market.state()).isEqualTo(before);
      assertThat(market.balances).isEqualTo(balances);
      assertThat(progress.events()).isEmpty();
    }
  }

  private static Term drawOf(Type stack) {
    Term drawn = new Term.Local(stack.equals(Type.TOKENS) ? 0 : 2);
    return new Term.Apply(0, Primitive.MOVE, List.of(drawn), null);
  }

  /** Mutants that are accepted breed, so the later ones differ in hundreds of bytes. */
  private static int runMutants(Story story) {
    List<Model.Party> others = story.living();
    var assumed = others.stream().map(it -> ProgramGenerator.assumed(it.service)).toList();
    byte[] parent =
        story.programs.service(assumed, story.model.timeMs, story.random.nextBoolean()).bytes();
    int ran = 0;
    for (int i = 0; i < 2000; i++) {
      byte[] bytes = parent.clone();
      int at = story.random.nextInt(bytes.length);
      bytes[at] = (byte) (i % 2 == 0 ? bytes[at] - 1 : story.random.nextInt(56));
      if (Checker.check(bytes) instanceof VerifiedProgram mutant
          && mutant.instantiate(story.arguments(Market.USERS), Market.USERS) instanceof Instance
          && mutant.program().direct().parameters().equals(ProgramGenerator.PARAMETERS)
          && mutant.program().direct().imports().equals(assumed)) {
        parent = bytes;
        ran += i % 32 < 2 && deployAndCall(story, mutant.program(), "mutant " + i, others) ? 1 : 0;
      }
    }
    story.market.cut(1000, List.of());
    story.market.checkNoneRanOut();
    return ran;
  }

  private static boolean deployAndCall(
      Story story, Program mutant, String label, List<Model.Party> imports) {
    Header old = mutant.header();
    var named = List.of(new Header.Publication(label, -1, ChannelType.PLAIN));
    Header header =
        new Header(old.parameters(), old.purses(), old.imports(), named, old.opens(), old.draws());
    byte[] renamed = ProgramCodec.encode(new Program(header, mutant.direct(), ""));
    List<Hash> purses = story.purses();
    // A mutated amount may be negative for some arguments only.
    if (!(Checker.check(renamed).orThrow().instantiate(story.arguments(purses), purses)
        instanceof Instance instance)) {
      return false;
    }
    DirectCall birth = story.market.sign(instance, imports.stream().map(Model.Party::id).toList());
    List<Signature> methods = ProgramGenerator.assumed(mutant.service());
    boolean isCovered =
        birth.instance().assetDemand().stream()
            .allMatch(it -> it.amount() <= story.market.drawable(it.asset(), it.purse()));
    if (!isCovered
        || !story.market.cut(1, List.of(birth)).getFirst().progress().notices().isEmpty()
        || methods.isEmpty()) {
      return false;
    }
    Supplier<DirectCall> call =
        () -> story.sign(story.programs.block(List.of(methods)), List.of(birth.id()));
    story.market.cut(0, Stream.generate(call).limit(10).toList());
    return true;
  }

  private static <T> T seeded(long seed, LongFunction<T> run) {
    try {
      return run.apply(seed);
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
  }
}
