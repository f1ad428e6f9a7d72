package tollgate.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.crypto.FieldVector.LANES;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;

/** The vectors against AWS-LC. Run more rounds with {@code -Dsignatures.rounds}. */
final class SignaturesTest {
  private final Random random = new Random(1);

  @Test
  void everyEdgeCaseGetsItsVerdictInEveryLane() throws IOException {
    List<Signed> neighbours = Stream.generate(this::perhapsSpoilt).limit(LANES).toList();
    for (String line : Ed25519Test.vectors().toList()) {
      String[] fields = line.split(" ", 5);
      Signed edge =
          new Signed(
              new PublicKey(Bytes.fromHex(fields[1])),
              Bytes.fromHex(fields[2]),
              Bytes.fromHex(fields[3]));
      for (int lane = 0; lane < LANES; lane++) {
        List<Signed> group = new ArrayList<>(neighbours);
        group.set(lane, edge);
        assertThat(VectorVerifier.ofThread().verify(group))
            .as(fields[4])
            .isEqualTo(oneByOne(group));
      }
    }
  }

  @Test
  void goodAndSpoiltSignaturesGetTheLibrarysVerdicts() {
    for (int round = 0; round < Integer.getInteger("signatures.rounds", 500); round++) {
      List<Signed> group = Stream.generate(this::perhapsSpoilt).limit(1 + round % LANES).toList();
      assertThat(VectorVerifier.ofThread().verify(group)).isEqualTo(oneByOne(group));
    }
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

  private static BitSet oneByOne(List<Signed> all) {
    BitSet valid = new BitSet();
    for (int i = 0; i < all.size(); i++) {
      valid.set(i, all.get(i).isValid());
    }
    return valid;
  }

  private Signed perhapsSpoilt() {
    SigningKey signer = new SigningKey(randomBytes(32));
    byte[] key = signer.publicKey().bytes().array().clone();
    byte[] message = randomBytes(1 + random.nextInt(200));
    byte[] signature = signer.sign(message);
    switch (random.nextInt(10)) {
      case 0 -> flipABit(key);
      case 1 -> flipABit(message);
      case 2, 3 -> flipABit(signature);
      case 4 -> signature = randomBytes(random.nextInt(70));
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
