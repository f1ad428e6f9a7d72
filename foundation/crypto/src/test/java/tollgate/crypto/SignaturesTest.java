package tollgate.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.crypto.FieldVector.LANES;

import java.io.IOException;
import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;

/** The vectors against AWS-LC. Run more rounds with {@code -Dsignatures.rounds}. */
final class SignaturesTest {
  private static final int TABLES_BYTES = 16 << 20;
  private static final Timings ONLY_VECTORS = new Timings(1, 1, 1000);
  private static final Timings USUAL = new Timings(50, 45, 30);

  private final Random random = new Random(Long.getLong("signatures.seed", 1));
  private final KeyTables tables = new KeyTables(TABLES_BYTES);
  private final LaneScheduler keeping = new LaneScheduler(tables);
  private final LaneScheduler forgetting = new LaneScheduler(new KeyTables(KeyTables.ENTRY_BYTES));

  @Test
  void everyEdgeCaseGetsItsVerdictInEveryLane() throws IOException {
    List<Signed> neighbours = Stream.generate(this::perhapsSpoilt).limit(LANES).toList();
    for (int round = 0; round < 2 * LANES; round++) {
      for (String line : Ed25519Test.vectors().toList()) {
        String[] fields = line.split(" ", 5);
        PublicKey key = new PublicKey(Bytes.fromHex(fields[1]));
        List<Signed> group = new ArrayList<>(neighbours);
        group.set(
            round % LANES, new Signed(key, Bytes.fromHex(fields[2]), Bytes.fromHex(fields[3])));
        assertThat(verifyEveryWay(group).get(round % LANES))
            .as(fields[4])
            .isEqualTo(fields[0].equals("valid"));
        if (round >= 2 && fields[0].equals("valid")) {
          assertThat(tables.get(key)).as(fields[4]).isNotNull();
        }
      }
    }
  }

  @Test
  void goodAndSpoiltSignaturesGetTheLibrarysVerdicts() {
    List<SigningKey> regulars = signers(40);
    for (int round = 0; round < Integer.getInteger("signatures.rounds", 250); round++) {
      verifyEveryWay(traffic(regulars, 1 + round % (3 * LANES)));
    }
    assertThat(regulars).allMatch(signer -> tables.get(signer.publicKey()) != null);
  }

  /** Whether these are valid depends on the challenge modulo 8, so it must be reduced exactly. */
  @Test
  void smallOrderPartsInKeysAndInRGetTheLibrarysVerdicts() throws NoSuchAlgorithmException {
    BigInteger nonce = new BigInteger(252, random);
    for (BigInteger secret :
        List.of(new BigInteger(252, random), BigInteger.ONE, BigInteger.ZERO)) {
      for (BigInteger r : List.of(nonce, BigInteger.ZERO)) {
        List<byte[]> commitments = PlainPoint.BASE.times(r).withEachSmallOrderPart();
        for (byte[] key : PlainPoint.BASE.times(secret).withEachSmallOrderPart()) {
          List<Signed> all = new ArrayList<>();
          for (int i = 0; i < 160; i++) {
            all.add(signByHand(secret, key, r, commitments.get(i % commitments.size())));
          }
          boolean isOfSmallOrder = secret.signum() == 0;
          assertThat(verifyEveryWay(all).isEmpty()).isEqualTo(isOfSmallOrder);
          assertThat(tables.get(all.getFirst().key()) == null).isEqualTo(isOfSmallOrder);
        }
      }
    }
  }

  /** The lane still holds the reduced S from the call before. */
  @Test
  void anUnreducedSIsRefusedStraightAfterItsReducedTwin() {
    Signed good = sign(signers(1).getFirst());
    byte[] twin = good.signature().array().clone();
    System.arraycopy(
        Edwards.toBytes(Edwards.toNumber(twin, 32, 64).add(Edwards.L)), 0, twin, 32, 32);
    Signed unreduced = new Signed(good.key(), good.message(), Bytes.wrap(twin));
    for (int use = 0; use < 5; use++) {
      assertThat(verifyEveryWay(List.of(good)).get(0)).isTrue();
      assertThat(verifyEveryWay(List.of(unreduced)).get(0)).isFalse();
    }
  }

  @Test
  void aTableIsKeptAtTheFirstValidSignatureWhileThereIsAmpleRoom() {
    Signed good = sign(signers(1).getFirst());
    keeping.verify(List.of(new Signed(good.key(), Bytes.EMPTY, good.signature())), ONLY_VECTORS);
    assertThat(tables.get(good.key())).isNull();
    keeping.verify(List.of(good), ONLY_VECTORS);
    assertThat(tables.get(good.key())).isNotNull();
  }

  @Test
  void aTableIsKeptAtTheThirdValidSignature() {
    fillHalfOfTheRoom();
    Signed good = sign(signers(1).getFirst());
    Signed forged = new Signed(good.key(), Bytes.EMPTY, good.signature());
    keeping.verify(List.of(forged, good, forged, good, forged), ONLY_VECTORS);
    assertThat(tables.get(good.key())).isNull();
    keeping.verify(List.of(good), ONLY_VECTORS);
    assertThat(tables.get(good.key())).isNotNull();
  }

  @Test
  void aKeyThatAlwaysComesAloneGetsItsTableOnceItHasPaidForEveryLane() {
    fillHalfOfTheRoom();
    Signed good = sign(signers(1).getFirst());
    for (int use = 0; use < 2 + LANES; use++) {
      assertThat(tables.get(good.key())).isNull();
      keeping.verify(List.of(good), USUAL);
    }
    assertThat(tables.get(good.key())).isNotNull();
    assertThat(verifyEveryWay(List.of(good)).get(0)).isTrue();
  }

  private void fillHalfOfTheRoom() {
    for (int i = 0; i < TABLES_BYTES / 2 / KeyTables.ENTRY_BYTES; i++) {
      tables.put(PublicKey.of(Hash.ofText("other " + i)), new double[0]);
    }
  }

  @Test
  void threadsThatShareTooSmallACacheGetTheLibrarysVerdicts() {
    List<Signed> all = traffic(signers(40), 1500);
    BitSet expected = oneByOne(all);
    KeyTables few = new KeyTables(30L * KeyTables.ENTRY_BYTES);
    List<CompletableFuture<Void>> threads = new ArrayList<>();
    for (int batch : new int[] {1, 3, 10, 50}) {
      Runnable job =
          () -> {
            LaneScheduler scheduler = new LaneScheduler(few);
            for (int at = 0; at < all.size(); at += batch) {
              assertThat(scheduler.verify(all.subList(at, at + batch), USUAL))
                  .isEqualTo(expected.get(at, at + batch));
            }
          };
      threads.add(CompletableFuture.runAsync(job, Thread.ofPlatform()::start));
    }
    threads.forEach(CompletableFuture::join);
  }

  @Test
  void listsOfAnyLengthKeepTheirOrderWhetherOrNotTheVectorsWin() {
    Signatures.Trial trial = new Signatures.Trial();
    List<Signed> all = new ArrayList<>();
    for (int length = 0; length < 60; length++) {
      assertThat(Signatures.verify(all)).isEqualTo(oneByOne(all));
      all.add(perhapsSpoilt());
      Collections.shuffle(all, random);
      trial.run();
    }
  }

  @Test
  void longListsAndTheirCopiesGetTheLibrarysVerdictsWithOrWithoutAMemo() {
    SignatureMemo memo = new SignatureMemo(100);
    List<Signed> all = traffic(signers(40), 200);
    for (int length : new int[] {1, 63, 64, 65, 129, 200, 3}) {
      List<Signed> some = new ArrayList<>(all.subList(0, length));
      Signed good = sign(signers(1).getFirst());
      some.addAll(List.of(good, good, new Signed(good.key(), Bytes.EMPTY, good.signature())));
      Collections.shuffle(some, random);
      assertThat(memo.verify(some)).isEqualTo(verifyEveryWay(some));
    }
  }

  private static BitSet oneByOne(List<Signed> all) {
    BitSet valid = new BitSet();
    for (int i = 0; i < all.size(); i++) {
      valid.set(i, all.get(i).isValid());
    }
    return valid;
  }

  private BitSet verifyEveryWay(List<Signed> all) {
    BitSet expected = oneByOne(all);
    assertThat(forgetting.verify(all, ONLY_VECTORS)).isEqualTo(expected);
    assertThat(keeping.verify(all, ONLY_VECTORS)).isEqualTo(expected);
    assertThat(keeping.verify(all, USUAL)).isEqualTo(expected);
    return expected;
  }

  private List<SigningKey> signers(int count) {
    return Stream.generate(() -> new SigningKey(randomBytes(32))).limit(count).toList();
  }

  private List<Signed> traffic(List<SigningKey> regulars, int count) {
    return random
        .ints(count, 0, 2 * regulars.size())
        .mapToObj(i -> i < regulars.size() ? perhapsSpoilt(regulars.get(i)) : perhapsSpoilt())
        .toList();
  }

  private Signed sign(SigningKey signer) {
    byte[] message = randomBytes(32);
    return new Signed(signer.publicKey(), Bytes.wrap(message), Bytes.wrap(signer.sign(message)));
  }

  private Signed signByHand(BigInteger secret, byte[] key, BigInteger nonce, byte[] commitment)
      throws NoSuchAlgorithmException {
    byte[] message = randomBytes(32);
    MessageDigest sha512 = MessageDigest.getInstance("SHA-512");
    sha512.update(commitment);
    sha512.update(key);
    BigInteger k = Edwards.toNumber(sha512.digest(message), 0, 64);
    byte[] signature = Arrays.copyOf(commitment, 64);
    System.arraycopy(
        Edwards.toBytes(k.multiply(secret).add(nonce).mod(Edwards.L)), 0, signature, 32, 32);
    return new Signed(new PublicKey(Bytes.wrap(key)), Bytes.wrap(message), Bytes.wrap(signature));
  }

  private Signed perhapsSpoilt() {
    return perhapsSpoilt(new SigningKey(randomBytes(32)));
  }

  private Signed perhapsSpoilt(SigningKey signer) {
    byte[] key = signer.publicKey().bytes().array().clone();
    byte[] message = randomBytes(1 + random.nextInt(200));
    byte[] signature = signer.sign(message);
    switch (random.nextInt(12)) {
      case 0 -> flipABit(key);
      case 1 -> flipABit(message);
      case 2, 3 -> flipABit(signature);
      case 4 -> signature = randomBytes(random.nextInt(70));
      case 5 -> signature = Arrays.copyOf(signature, 63 + random.nextInt(3));
      default -> {}
    }
    return new Signed(new PublicKey(Bytes.wrap(key)), Bytes.wrap(message), Bytes.wrap(signature));
  }

  private void flipABit(byte[] bytes) {
    bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
  }

  private byte[] randomBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
