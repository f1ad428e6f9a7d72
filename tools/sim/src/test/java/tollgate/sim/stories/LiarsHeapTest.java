package tollgate.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.sim.world.Cluster.SECOND;

import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.openjdk.jol.info.GraphStats;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.SigningKey;
import tollgate.hostile.Family;
import tollgate.kernel.Data;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Intent;
import tollgate.protocol.Purse;
import tollgate.protocol.Window;
import tollgate.prover.Options;
import tollgate.prover.Prover;
import tollgate.sim.faults.DearLane;
import tollgate.sim.world.Cluster;
import tollgate.validator.execution.Payload;

/** What a liar's blocks take of an honest heap, from their check until they are dropped. */
class LiarsHeapTest {
  private static final int BLOCKS = 8;

  static {
    // Without it, the fields of records and lambdas cannot be read.
    System.setProperty("jol.magicFieldOffset", "true");
    // It needs no agent, and would spend seconds on trying to attach one.
    System.setProperty("jol.skipDynamicAttach", "true");
    System.setProperty("jol.skipHotspotSAAttach", "true");
  }

  private final Rig rig = new Rig(1);
  private int seed;

  @Test
  void callsThatPublishManyNamesTakeLittleMoreThanTheirBytes() {
    Bytes program = publishing(64);
    rig.deploy(0, deployment(program).withProgram(program));
    List<byte[]> entries = Collections.nCopies(1024, deployment(program).toBytes());

    assertHeldInLittleMoreThanTheirBytes(() -> Payload.of(entries));
  }

  @Test
  void soDoProgramsThatAreLargeOnceChecked() {
    assertHeldInLittleMoreThanTheirBytes(
        () ->
            Payload.of(
                Stream.generate(() -> Bytes.wrap(Family.WIDE_DATA.program(60_000, seed++)))
                    .limit(4)
                    .map(program -> deployment(program).withProgram(program).toBytes())
                    .toList()));
  }

  /** The first blocks fill the caches, which have bounds of their own. */
  private void assertHeldInLittleMoreThanTheirBytes(Supplier<byte[]> payloads) {
    int victim = (rig.leader() + 1) % 4;
    DearLane liar = new DearLane(rig.cluster, (victim + 1) % 4, payloads);
    offer(liar, victim, 5);
    long before = GraphStats.parseInstance(rig).totalSize();

    long sentBytes = offer(liar, victim, BLOCKS);

    long heldBytes = GraphStats.parseInstance(rig).totalSize() - before;
    assertThat(rig.at(victim).status().heldBackLanes()).isEmpty();
    assertThat(heldBytes).isBetween(sentBytes, 2 * sentBytes);
  }

  private long offer(DearLane liar, int victim, int blocks) {
    long bytes = 0;
    for (int i = 0; i < blocks; i++) {
      bytes += liar.offer(List.of(rig.member(victim)));
    }
    rig.world.runFor(SECOND);
    return bytes;
  }

  private Deployment deployment(Bytes program) {
    SigningKey key = DevelopmentPurses.key(0);
    Window window = rig.window(60_000);
    Intent intent =
        Intent.builder(Cluster.DOMAIN, Hash.of(program.array()), window, seed++)
            .signer(key.publicKey())
            .purse(Purse.of(key.publicKey()))
            .arguments(List.of(new Data.Text("x")))
            .build();
    return Deployment.unsigned(intent).signedBy(key);
  }

  private static Bytes publishing(int count) {
    String names =
        IntStream.range(0, count).mapToObj(i -> "c" + i).collect(Collectors.joining(", "));
    String body =
        IntStream.range(0, count)
            .mapToObj(
                i ->
                    "publish c%d as \"%d%s\" ++ tail | contract c%d() = { Nil }"
                        .formatted(i, i, "a".repeat(120), i))
            .collect(Collectors.joining(" |\n"));
    String source = "param tail: String\nnew %s in {\n%s\n}".formatted(names, body);
    return Bytes.wrap(Prover.prove(source, Options.DEFAULT).orThrow().program().bytes());
  }
}
