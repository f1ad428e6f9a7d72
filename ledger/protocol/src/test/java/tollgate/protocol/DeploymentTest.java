package tollgate.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tollgate.protocol.DevelopmentPurses.key;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Domain;
import tollgate.crypto.PublicKey;
import tollgate.hostile.Family;
import tollgate.kernel.Data;

class DeploymentTest {
  private static final Domain NETWORK = new Domain(Hash.ofText("network"), 0);
  private static final Bytes PROGRAM =
      Bytes.wrap(
          Arrays.stream(Family.values())
              .filter(Family::isValid)
              .findFirst()
              .orElseThrow()
              .program(1024, 0));
  private static final Hash PROGRAM_HASH = Hash.of(PROGRAM.array());
  private static final Policy TWO_OF_THREE = Policy.of(2, List.of(user(0), user(1), user(2)));

  private static PublicKey user(int number) {
    return key(number).publicKey();
  }

  private static Intent.Builder spending(Policy policy, int... signers) {
    Intent.Builder builder = Intent.builder(NETWORK, PROGRAM_HASH, new Window(0, 1000), 7);
    Arrays.stream(signers).forEach(signer -> builder.signer(user(signer)));
    return builder.purse(new Purse(policy, "καράβι"));
  }

  private static Deployment signed(Policy policy, int... signers) {
    Deployment deployment = Deployment.unsigned(spending(policy, signers).build());
    for (int signer : signers) {
      deployment = deployment.signedBy(key(signer));
    }
    return deployment;
  }

  private static Policy boundTo(Hash program) {
    return new Policy(2, TWO_OF_THREE.keys(), program);
  }

  private static String code(Verdict<?> verdict) {
    return verdict instanceof Verdict.Rejected<?>(Invalid reason) ? reason.code() : "valid";
  }

  private static String authorize(Deployment deployment) {
    return code(Authorized.check(deployment, NETWORK));
  }

  /** A decoded one's id is hashed from its bytes, so a second encoding would be a second id. */
  @Test
  void whateverDecodesHasTheIdOfItsIntent() {
    Intent intent =
        spending(boundTo(PROGRAM_HASH), 2, 0)
            .purse(Purse.of(user(0)))
            .importing(new Import(Hash.ZERO, "λ/a", Hash.ZERO))
            .build();
    byte[] whole = Deployment.unsigned(intent).toBytes();
    int decoded = 0;
    for (int at = 0; at < whole.length; at++) {
      for (int value = 0; value < 256; value++) {
        byte[] changed = whole.clone();
        changed[at] = (byte) value;
        byte[] longer = Arrays.copyOf(changed, whole.length + 1);
        System.arraycopy(changed, at, longer, at + 1, whole.length - at);
        longer[at] = (byte) (whole[at] | 0x80);
        for (byte[] bytes : List.of(changed, longer)) {
          if (Deployment.read(bytes) instanceof Verdict.Valid<Deployment>(Deployment read)) {
            assertThat(read.id()).isEqualTo(read.intent().id());
            decoded++;
          }
        }
      }
    }
    assertThat(decoded).isGreaterThan(10_000);
  }

  @Test
  void isCoSignedOneSignatureAtATimeUnderOneId() {
    Intent intent = spending(TWO_OF_THREE, 2, 0).build();
    Deployment half = Deployment.unsigned(intent).signedBy(key(0));
    Deployment received = Deployment.read(half.toBytes()).orThrow();
    assertThat(received.awaitedSigners()).containsExactly(user(2));
    assertThat(authorize(received)).isEqualTo("missing-signature");

    Deployment whole =
        Deployment.read(received.allowingFaults().fundedBy(key(2)).withProgram(PROGRAM).toBytes())
            .orThrow();
    assertThat(authorize(whole)).isEqualTo("valid");
    assertThat(whole.id()).isEqualTo(intent.id());
    assertThatThrownBy(() -> whole.allowingFaults().signedBy(key(1)))
        .hasMessageContaining("not a signer");
  }

  @Test
  void onlyEnoughOfAPursesOwnKeysSpendIt() {
    assertThat(authorize(signed(Policy.ownedBy(user(0)), 1))).isEqualTo("too-few-signers");
    assertThat(authorize(signed(TWO_OF_THREE, 0, 3))).isEqualTo("too-few-signers");
    assertThat(authorize(signed(TWO_OF_THREE, 0, 3, 1))).isEqualTo("valid");
    assertThatThrownBy(() -> Policy.of(2, List.of(user(0), user(0)))).hasMessageContaining("once");
    assertThatThrownBy(() -> Policy.of(0, List.of(user(0)))).hasMessageContaining("at least one");
  }

  @Test
  void aPurseBoundToAProgramIsAnotherPurseAndRefusesOthers() {
    assertThat(authorize(signed(boundTo(PROGRAM_HASH), 0, 1))).isEqualTo("valid");
    assertThat(authorize(signed(boundTo(Hash.ZERO), 0, 1))).isEqualTo("program-forbidden");
    assertThat(boundTo(PROGRAM_HASH).hash()).isNotEqualTo(TWO_OF_THREE.hash());
  }

  @Test
  void holdsOnOneNetworkInOneEpoch() {
    Deployment deployment = signed(TWO_OF_THREE, 0, 1);
    for (Domain other : List.of(new Domain(Hash.ZERO, 0), new Domain(NETWORK.networkId(), 1))) {
      assertThat(code(Authorized.check(deployment, other))).isEqualTo("wrong-network");
    }
  }

  @Test
  void noChangedOrTruncatedCopyIsAuthorizedAndWhatDecodesEncodesBack() {
    byte[] original = signed(TWO_OF_THREE, 0, 1).toBytes();
    Random random = new Random(1);
    for (int trial = 0; trial < 8 * original.length; trial++) {
      byte[] changed = original.clone();
      changed[trial / 8] ^= (byte) (1 << trial % 8);
      Verdict<Deployment> read = Deployment.read(changed);
      if (read instanceof Verdict.Valid<Deployment>(Deployment deployment)) {
        assertThat(deployment.toBytes()).isEqualTo(changed);
        assertThat(authorize(deployment)).isNotEqualTo("valid");
      }
      byte[] truncated = Arrays.copyOf(original, random.nextInt(original.length));
      assertThat(code(Deployment.read(truncated))).isEqualTo("malformed");
    }
  }

  @Test
  void aPlainDeploymentByHashIsSmall() {
    assertThat(signed(Policy.ownedBy(user(0)), 0).toBytes().length).isLessThan(210);
  }

  @Test
  void sizeIsLimitedAtItsEdge() {
    Deployment bare = signed(TWO_OF_THREE, 0, 1);
    int room = Deployment.BYTES_MAX - bare.toBytes().length - 2;
    byte[] full = bare.withProgram(Bytes.wrap(new byte[room])).toBytes();
    assertThat(full).hasSize(Deployment.BYTES_MAX);
    assertThat(code(Deployment.read(full))).isEqualTo("valid");
    assertThat(code(Deployment.read(bare.withProgram(Bytes.wrap(new byte[room + 1])).toBytes())))
        .isEqualTo("too-large");
  }

  @Test
  void listsLabelsAndWindowsAreLimitedAtTheirEdges() {
    Policy widest =
        Policy.of(1, IntStream.range(0, Policy.KEYS_MAX).mapToObj(i -> user(i)).toList());
    Intent.Builder full = spending(widest, IntStream.range(0, Intent.SIGNERS_MAX).toArray());
    IntStream.range(1, Intent.PURSES_MAX)
        .forEach(_ -> full.purse(new Purse(widest, "é".repeat(32))));
    IntStream.range(0, Intent.IMPORTS_MAX)
        .forEach(_ -> full.importing(new Import(Hash.ZERO, "x".repeat(128), Hash.ZERO)));
    assertThat(Deployment.read(Deployment.unsigned(full.build()).toBytes()).orThrow().intent())
        .isEqualTo(full.build());
    assertThat(new Window(5, 5 + Window.LENGTH_MS_MAX).judgedUntilMs()).isEqualTo(2_592_010_005L);

    List<Runnable> pastAnEdge =
        List.of(
            () -> full.purse(Purse.of(user(0))).build(),
            () -> spending(widest, IntStream.rangeClosed(0, Intent.SIGNERS_MAX).toArray()).build(),
            () ->
                Policy.of(
                    1, IntStream.rangeClosed(0, Policy.KEYS_MAX).mapToObj(i -> user(i)).toList()),
            () -> new Purse(widest, "é".repeat(32) + "x").address(),
            () -> new Purse(widest, "\ud800").address(),
            () -> new Window(5, 6 + Window.LENGTH_MS_MAX).judgedUntilMs(),
            () ->
                Genesis.of(
                    List.of(new Amount(Hash.ZERO, Genesis.SUPPLY_MAX), new Amount(Hash.ZERO, 1))));
    pastAnEdge.forEach(
        attempt -> assertThatThrownBy(attempt::run).isInstanceOf(MalformedException.class));
  }

  @Test
  void theProgramMustBeTheOneNamedAndTheArgumentsMustFit() {
    Deployment deployment = signed(TWO_OF_THREE, 0, 1);
    assertThat(code(Admitted.program(deployment.withProgram(Bytes.ofText("other")))))
        .isEqualTo("program-mismatch");
    Intent junk =
        Intent.builder(NETWORK, Hash.ofText("junk"), new Window(0, 1), 0)
            .signer(user(0))
            .purse(Purse.of(user(0)))
            .build();
    assertThat(code(Admitted.program(Deployment.unsigned(junk).withProgram(Bytes.ofText("junk")))))
        .isEqualTo("bad-program");

    var program = Admitted.program(deployment.withProgram(PROGRAM)).orThrow();
    Admitted admitted =
        Admitted.check(Authorized.check(deployment, NETWORK).orThrow(), program).orThrow();
    assertThat(admitted.demand()).containsExactly(new Amount(deployment.payer(), admitted.bound()));
    List<Intent.Builder> unfit =
        List.of(
            spending(TWO_OF_THREE, 0).arguments(List.of(Data.NIL)),
            spending(TWO_OF_THREE, 0).arguments(Bytes.ofText("junk")),
            spending(TWO_OF_THREE, 0).purse(Purse.of(user(0))),
            spending(TWO_OF_THREE, 0).importing(new Import(Hash.ZERO, "", Hash.ZERO)));
    unfit.forEach(
        intent -> assertThat(code(Call.of(intent.build(), program))).isEqualTo("bad-arguments"));
  }

  @Test
  void developmentPursesAreThoseThatTheirKeysDerive() {
    DevelopmentPurses purses = new DevelopmentPurses(DevelopmentPurses.COUNT_MIN + 1);
    assertThat(purses.balances())
        .extracting(Amount::purse)
        .doesNotHaveDuplicates()
        .contains(
            Purse.of(user(0)).address(),
            DevelopmentPurses.purse(3, 1).address(),
            purses.company(63).address(),
            purses.joint(255).address());
    assertThat(purses.balances().stream().mapToLong(Amount::tokens).sum())
        .isEqualTo(purses.supply());
  }
}
