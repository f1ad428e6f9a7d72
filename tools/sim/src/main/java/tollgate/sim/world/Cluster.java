package tollgate.sim.world;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.FakeSignatures;
import tollgate.host.fake.FakeLinks;
import tollgate.host.fake.World;
import tollgate.protocol.Genesis;
import tollgate.validator.Settings;
import tollgate.validator.answer.Answer;

/** A new network of whole validators, watched by a {@link Referee}. */
public final class Cluster {
  public static final long SECOND = 1_000_000;
  public static final Domain DOMAIN = new Domain(Hash.ofText("simulation"), 0);

  /** How long anything may take once nothing stands in its way. */
  public static final long PATIENCE_MICROS = 120 * SECOND;

  private static final long POLL_MICROS = 1_000;

  private final World world;
  private final Committee committee;
  private final Genesis genesis;
  private final Settings settings;
  private final FakeLinks links;
  private final LinkConditions conditions;
  private final Referee referee;
  private final List<Member> members = new ArrayList<>();
  private long trace;

  public Cluster(long seed, int size, boolean hasRegions, Genesis genesis, Settings settings) {
    this.world = new World(seed);
    this.committee = FakeSignatures.committee(DOMAIN, size, LinkConditions.REGIONS);
    this.genesis = genesis;
    this.settings = settings;
    this.links = new FakeLinks(world, size);
    this.conditions = new LinkConditions(world.random(), hasRegions);
    this.referee = new Referee(size);
    links.setConditions(this::carry);
    for (int index = 0; index < size; index++) {
      members.add(new Member(this, index));
    }
  }

  public World world() {
    return world;
  }

  public long nowMs() {
    return world.nowMicros() / 1000;
  }

  public Committee committee() {
    return committee;
  }

  public Settings settings() {
    return settings;
  }

  public FakeLinks links() {
    return links;
  }

  public LinkConditions conditions() {
    return conditions;
  }

  public List<Member> members() {
    return Collections.unmodifiableList(members);
  }

  public Member member(int index) {
    return members.get(index);
  }

  public List<Member> honest() {
    return members.stream().filter(member -> !member.isLiar()).toList();
  }

  public <T> T anyOf(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }

  /** A digest of every frame so far, with its time and its ends. */
  public long trace() {
    return trace;
  }

  /** Runs the world until a condition holds, which it must before long. */
  public void await(String what, BooleanSupplier condition) {
    long deadline = world.nowMicros() + PATIENCE_MICROS;
    while (!condition.getAsBoolean()) {
      BrokenPromise.unless(
          world.nowMicros() < deadline, "no progress: waited in vain until " + what);
      world.runFor(POLL_MICROS);
    }
  }

  /** Runs the world until a callback has been called, and returns what it was given. */
  public <T> T result(Consumer<Consumer<T>> call) {
    List<T> results = new ArrayList<>();
    call.accept(results::add);
    await("a validator answered", () -> !results.isEmpty());
    BrokenPromise.unless(results.size() == 1, "a validator answered twice");
    return results.getFirst();
  }

  /** The answer to a read that must not be withheld. */
  public <T> T given(Consumer<Consumer<Answer<T>>> call) {
    return switch (result(call)) {
      case Answer.Given<T>(T value) -> value;
      case Answer.Withheld<T>(var why) -> throw new BrokenPromise("withheld: " + why.message());
    };
  }

  /**
   * For a story that goes past the fault limit: two results at one height no longer end the run.
   */
  public void expectFork() {
    referee.expectFork();
  }

  Genesis genesis() {
    return genesis;
  }

  Referee referee() {
    return referee;
  }

  private long carry(int from, int to, byte[] frame) {
    trace =
        ((trace * 31 + world.nowMicros()) * 31 + ((long) from << 16) + to) * 31
            + Arrays.hashCode(frame);
    return conditions.delayMicros(from, to, frame);
  }
}
