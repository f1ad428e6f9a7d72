package tollgate.soundness.services;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.machine.Progress;
import tollgate.prover.Attempt;
import tollgate.prover.Imports;
import tollgate.prover.Options;
import tollgate.prover.Proof;
import tollgate.prover.Prover;
import tollgate.prover.SourceCheck;
import tollgate.prover.Unproved;
import tollgate.runtime.DirectCall;

/**
 * Enumerations, optional values and shared names exist only in sources, so this starts from those.
 * A library gains members while its mirror, and some of its callers, know only the old ones.
 */
class GeneratedSourcesTest {
  private static final String POST =
      "param code: Bytes<49152>\npurse me\nimport service lib\natomic as me { lib.upgrade(code) }";

  private record Built(Library names, VerifiedProgram program, Hash id) {}

  private final Market market = new Market();
  private Map<Shape, Object> kept = Map.of();
  private int returned;

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("tollgate.seeds", 150) / 15);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void blocksGiveWhatTheModelDoesAndNoStrangeMemberGetsIn(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    Library names = Library.of(random);
    Built first = deploy(names, proved(Prover.prove(names.source()), names.source()), List.of());
    Built mirror = deploy(names, build(names.mirror(), first), List.of(first.id()));
    Built lib = first;
    for (int step = 1; step <= 30; step++) {
      lib = step % 10 == 0 ? upgrade(lib, lib.names().next(random)) : lib;
      Built target = Library.pick(random, List.of(first, lib, mirror));
      List<Library> passed = target.equals(mirror) ? List.of(names) : List.of(lib.names());
      SourceBlock block = new SourceBlock(random, target.names(), passed, kept);
      check(block, target);

      SourceBlock confused = new SourceBlock(random, target.names(), passed, kept);
      boolean isSound = confused.confuse();
      if (Prover.prove(confused.source(), importing(target)) instanceof Proof) {
        confused.aborts |= !isSound;
        check(confused, target);
      }
    }
    assertThat(returned).isGreaterThan(5);
    assertThat(SourceCheck.of(mirror.program(), importing(lib).imports()))
        .isEqualTo(SourceCheck.MATCHES);
    market.checkNoneRanOut();
  }

  private void check(SourceBlock block, Built target) {
    Progress ran = run(sign(build(block.source(), target), List.of(), List.of(target.id())));
    assertThat(ran.output())
        .as("%s\n%s\n%s", target.program().program().source(), block.source(), ran.notices())
        .isEqualTo(block.aborts ? List.of() : List.of(block.output()));
    kept = block.aborts ? kept : block.kept;
    returned += block.aborts ? 0 : 1;
  }

  private Built deploy(Library names, VerifiedProgram program, List<Hash> imports) {
    DirectCall birth = sign(program, List.of(), imports);
    assertThat(run(birth).notices()).isEmpty();
    return new Built(names, program, birth.id());
  }

  private Built upgrade(Built lib, Library next) {
    Attempt attempt = Prover.proveUpgrade(next.source(), Options.DEFAULT, lib.program().program());
    VerifiedProgram program = proved(attempt, next.source());
    Data code = new Data.Blob(Bytes.wrap(program.bytes()));
    assertThat(run(sign(build(POST, lib), List.of(code), List.of(lib.id()))).notices()).isEmpty();
    return new Built(next, program, lib.id());
  }

  private DirectCall sign(VerifiedProgram program, List<Data> arguments, List<Hash> imports) {
    List<Hash> purses = nCopies(2, Market.USERS.getFirst());
    return market.sign(program.instantiate(arguments, purses).instanceOrThrow(), imports);
  }

  private Progress run(DirectCall call) {
    return market.cut(1, List.of(call)).getFirst().progress();
  }

  private static VerifiedProgram build(String source, Built imported) {
    return proved(Prover.prove(source, importing(imported)), source);
  }

  private static VerifiedProgram proved(Attempt attempt, String source) {
    assertThat(attempt).as(source).isNotInstanceOf(Unproved.class);
    return attempt.orThrow().program();
  }

  private static Options importing(Built service) {
    return Options.DEFAULT.withImports(
        Imports.NONE.withPublishers(_ -> Optional.of(service.program())));
  }
}
