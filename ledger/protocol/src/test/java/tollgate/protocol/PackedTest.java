package tollgate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.crypto.SigningKey;

class PackedTest {
  private static final Domain DOMAIN = new Domain(Hash.ofText("network"), 300);
  private static final SigningKey ANN = DevelopmentPurses.key(0);
  private static final SigningKey BOB = DevelopmentPurses.key(1);
  private static final Purse ANNS = Purse.of(ANN.publicKey());
  private static final Purse BOBS = Purse.of(BOB.publicKey());
  private static final Purse SAVINGS = new Purse(ANNS.policy(), "savings");
  private static final Purse JOINT =
      new Purse(Policy.of(2, List.of(ANN.publicKey(), BOB.publicKey())), "");

  @Test
  void rowsAndUnpackedEntriesSayWhatTheirDeploymentsDo() {
    List<Deployment> all = new ArrayList<>();
    for (Purse payer : List.of(ANNS, BOBS, SAVINGS, JOINT)) {
      for (Purse other : List.of(ANNS, BOBS, SAVINGS, JOINT)) {
        all.add(signed(all.size(), payer, other));
      }
    }
    Encoder out = new Encoder().u8(7);
    all.forEach(it -> it.encode(out));
    Packed.Builder rows = new Packed.Builder(out.toArray(), all.size() + 1);
    int offset = 1;
    for (Deployment it : all) {
      rows.add(
          Authorized.check(it, DOMAIN).orThrow(), offset, it.toBytes().length, it.intent().nonce());
      offset += it.toBytes().length;
    }
    Packed packed = rows.build();

    assertThat(packed.count()).isEqualTo(all.size());
    for (int i = 0; i < all.size(); i++) {
      Deployment it = all.get(i);
      assertThat(List.of(packed.id(i), packed.payer(i), packed.program(i)))
          .containsExactly(it.id(), it.payer(), it.programHash());
      assertThat(List.of(packed.untilMs(i), packed.bound(i))).containsExactly(1000L + i, (long) i);
      assertThat(packed.signatureWeight(i)).isEqualTo(2);
      assertThat(packed.concernsOwners(i)).isEqualTo(it.intent().concernsOwners());
      assertThat(packed.attached(i)).isEqualTo(it.programBytes().orElse(Bytes.EMPTY).array());
      assertThat(packed.encoding(i)).isEqualTo(it.toBytes());
      Authorized unpacked = packed.unpack(i);
      assertThat(unpacked.deployment().toBytes()).isEqualTo(it.toBytes());
      assertThat(unpacked.id()).isEqualTo(it.id());
      assertThat(unpacked.parties())
          .isEqualTo(
              new Parties(
                  List.of(ANNS.address(), BOBS.address()),
                  it.intent().purses().stream().map(Purse::address).toList()));
    }
  }

  private static Deployment signed(int number, Purse payer, Purse other) {
    Bytes program = Bytes.ofText("p".repeat(40 * number));
    Intent intent =
        Intent.builder(DOMAIN, Hash.of(program.array()), new Window(number, 1000 + number), number)
            .signer(ANN.publicKey())
            .signer(BOB.publicKey())
            .purse(payer)
            .purse(other)
            .purse(number % 2 == 0 ? other : SAVINGS)
            .build();
    if (number % 3 == 0) {
      intent = intent.approvedBy(ANN.publicKey(), List.of(new Owner(ANN.publicKey(), 1)));
    }
    return Deployment.unsigned(intent).fundedBy(ANN).fundedBy(BOB).withProgram(program);
  }
}
