package tollgate.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.check.Checker;
import tollgate.kernel.hostile.Family;
import tollgate.machine.state.Occupancy;
import tollgate.machine.value.Fault;

/**
 * The ceiling on what programs keep without a booking. {@link World} checks after every cut that no
 * token is lost.
 */
class RoomTest {
  private static final long ROOM_BYTES = 128 << 20;
  private static final long SHARE_BYTES = ROOM_BYTES / 8;
  private static final Budget BUDGET = Budget.DEFAULT.withRoom(ROOM_BYTES);
  private static final Data JUNK = new Data.Blob(Bytes.wrap(new byte[30_000]));
  private static final String KEEP_ONE = "param x\n@\"kept\"!(x)";
  private static final String POST = "param x\nimport post = \"post\"\npost!(x)";
  private static final String BOARD =
      """
      new post, take, posts, o(`rho:io:stdout`) in {
        publish post as "post" | publish take as "take" |
        contract post(@x) = { posts!(x) } |
        contract take() = { for (_ <- posts) { o!("taken") } }
      }
      """;

  private static final String BACKLOG =
      """
      param n: Nat
      new loop, c, o(`rho:io:stdout`) in {
        contract loop(@i) = { if (i > 0) { c!(n - i) | loop!(i - 1) } } | loop!(n) |
        for (<- @"go") { contract c(@i) = { o!(i) } }
      }
      """;

  private World world = new World(BUDGET);

  private static String hog(String term) {
    return """
        param x, n: Nat
        new loop, own, insert(`rho:registry:insertArbitrary`) in {
          contract loop(@i) = { if (i > 0) { %s | loop!(i - 1) } } | loop!(n)
        }
        """
        .formatted(term);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "@\"kept\"!(x)",
        "own!(x)",
        "for (_ <- @\"never\") { @\"kept\"!(x) }",
        "@\"kept\"!(x) at 1000000000",
        "insert!(x, *own)",
        "try { @\"kept\"!(x) } else { Nil }"
      })
  void aHogStopsAtItsShareAndOthersGoOn(String term) {
    world = new World(BUDGET).restartingAfterEachCut();
    Hash hog = world.deploy("hog", hog(term), JUNK, new Data.Int(1_000));
    world.settle();
    assertThat(reasons(hog)).containsOnly(Fault.Reason.NO_ROOM);
    assertThat(kept("hog")).isLessThanOrEqualTo(SHARE_BYTES);
    assertThat(reasons(run("other", KEEP_ONE, JUNK))).isEmpty();
  }

  @Test
  void theLastTermThatFitsTheShareIsKeptAndTakingOneMakesRoomAgain() {
    fill("hog");
    assertThat(SHARE_BYTES - kept("hog")).isBetween(0L, 2L * Occupancy.FLOOR_BYTES);
    long before = kept("hog");
    assertThat(reasons(run("hog", KEEP_ONE, JUNK))).containsExactly(Fault.Reason.NO_ROOM);
    assertThat(kept("hog")).isEqualTo(before);
    assertThat(world.machine.held(World.address("hog"))).isZero();

    run("other", "for (_ <- @\"kept\"; _ <- @\"kept\") { Nil }");
    assertThat(reasons(run("hog", KEEP_ONE, JUNK))).isEmpty();
  }

  @Test
  void aFullBoardBouncesPostsAndCanStillBeEmptied() {
    run("owner", BOARD);
    Hash last = world.deploy("poster", POST, JUNK);
    for (int i = 0; i < 300; i++) {
      last = world.deploy("poster " + i, POST, JUNK);
    }
    world.settle();
    assertThat(reasons(last)).containsOnly(Fault.Reason.NO_ROOM);
    while (reasons(run("poster", POST, Data.NIL)).isEmpty()) {
      assertThat(kept("owner")).isLessThanOrEqualTo(SHARE_BYTES);
    }
    assertThat(world.outputOf(run("taker", "import take = \"take\"\ntake!()")))
        .containsExactly("\"taken\"");
    assertThat(reasons(run("poster", POST, Data.NIL))).isEmpty();
  }

  @Test
  void aCallWithNoRoomMayNotWaitForTheRestOfAJoin() {
    run("owner", "new a, b in { publish a as \"post\" | for (_ <= a & _ <= b) { Nil } }");
    fill("hog");
    IntStream.range(0, 30).forEach(_ -> run("hog", POST, Data.NIL));
    long before = world.machine.keptBytes();
    assertThat(kept("hog")).isBetween(SHARE_BYTES - 2048, SHARE_BYTES);
    Hash call = run("hog", POST, Data.NIL);
    assertThat(world.noticesOf(call)).extracting(Notice::kind).containsExactly(Notice.Kind.BOUNCE);
    assertThat(reasons(call)).containsExactly(Fault.Reason.NO_ROOM);
    assertThat(world.machine.keptBytes()).isEqualTo(before);
  }

  @Test
  void aLoopThatKeepsNothingMoreRunsToItsEndWithNoRoom() {
    String walk =
        """
        new go, loop, o(`rho:io:stdout`) in {
          publish go as "post" | contract go(@x) = { loop!(500) } |
          contract loop(@i) = { if (i > 0) { loop!(i - 1) } else { o!("end") } }
        }
        """;
    run("hog", walk);
    fill("hog");
    assertThat(world.outputOf(run("hog", POST, Data.NIL))).containsExactly("\"end\"");
  }

  @Test
  void aProgramCountsForAsLongAsAnotherKeepsOneOfItsNames() {
    run("owner", BOARD);
    run("guest", "import post = \"post\"\nnew mine in { post!(*mine) }");
    assertThat(kept("guest")).isGreaterThan(Occupancy.FLOOR_BYTES);
    run("taker", "import take = \"take\"\ntake!()");
    assertThat(kept("guest")).isZero();
  }

  @Test
  void aFloodOfLargeProgramsFromManySignersStopsAtAQuarterOfTheRoom() throws IOException {
    for (int i = 0; i < 300; i++) {
      world.deploy("hog " + i, Checker.check(Family.WIDE_JOINS.program(2_000, i)).orThrow());
    }
    world.settle();
    assertThat(world.machine.keptBytes()).isBetween(ROOM_BYTES / 4 - 200_000, ROOM_BYTES / 3);
    assertThat(reasons(openAuction("seller"))).isEmpty();
  }

  @Test
  void onlySoManyRetirementsAreRemembered() {
    List<Hash> ids =
        IntStream.rangeClosed(0, Leftovers.RETIREMENTS_MAX)
            .mapToObj(_ -> world.deploy("a", "retire()"))
            .toList();
    world.settle();
    world.cut();
    assertThat(ids.subList(0, 2)).map(world.machine::hasRetired).containsExactly(false, true);
  }

  @ParameterizedTest
  @ValueSource(ints = {Rendezvous.BACKLOG_BATCH - 1, Rendezvous.BACKLOG_BATCH, 3_000})
  void aNewContractTakesItsBacklogInOrderAndInBatches(int count) {
    run("owner", BACKLOG, new Data.Int(count));
    Hash taker = world.deploy("taker", "@\"go\"!()");
    do {
      world.cut();
      assertThat(world.machine.carried()).isLessThanOrEqualTo(Rendezvous.BACKLOG_BATCH + 1);
      world.restart();
    } while (world.machine.carried() > 0);
    assertThat(world.outputOf(taker))
        .isEqualTo(IntStream.range(0, count).mapToObj(Integer::toString).toList());
    assertThat(world.machine.census().messages()).isZero();
  }

  private Hash openAuction(String seller) throws IOException {
    Path source = Path.of(System.getProperty("tollgate.root"), "examples", "auction.rho");
    Data proceeds = new Data.Blob(Bytes.wrap(World.address("proceeds").toBytes()));
    Data[] arguments = {
      new Data.Text("lot"), proceeds, new Data.Int(1), new Data.Int(1L << 40), new Data.Int(0)
    };
    // The world finds a name by the import's own, so the labels lose their lot.
    return run(seller, Files.readString(source).replace("/\" ++ lot", "\""), arguments);
  }

  /** Keeps messages for a signer, smaller and smaller, until not even a Nil is let in. */
  private void fill(String signer) {
    run(signer, hog("@\"kept\"!(x)"), JUNK, new Data.Int(300));
    run(signer, hog("@\"kept\"!(x)"), Data.NIL, new Data.Int(300));
    while (reasons(run(signer, KEEP_ONE, Data.NIL)).isEmpty()) {
      assertThat(kept(signer)).isLessThanOrEqualTo(SHARE_BYTES);
    }
  }

  private Hash run(String signer, String source, Data... arguments) {
    Hash id = world.deploy(signer, source, arguments);
    world.settle();
    return id;
  }

  private long kept(String signer) {
    return world.machine.keptBytes(World.address(signer));
  }

  private List<Fault.Reason> reasons(Hash deployment) {
    return world.noticesOf(deployment).stream().map(Notice::reason).toList();
  }
}
