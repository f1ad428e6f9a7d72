package tollgate.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.SignatureException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tollgate.codec.Bytes;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;

/** TypeScript must give the verdicts of vectors/credentials.txt too. */
class CredentialTest {
  private static final P256Key KEY = new P256Key(Hash.ofText("p256").toBytes());
  private static final Credential.Passkey PASSKEY =
      new Credential.Passkey(KEY.credential().point(), Hash.ofText("board.example"));
  private static final byte[] STATEMENT = Hash.ofText("statement").toBytes();
  private static final String CLIENT =
      "{\"type\":\"webauthn.get\",\"challenge\":\"%s\",\"origin\":\"https://board.example\"}"
          .formatted(Base64.getUrlEncoder().withoutPadding().encodeToString(STATEMENT));

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Case(boolean isValid, PublicKey key, byte[] envelope, String why) {
    Signed signed() {
      return new Signed(key, Bytes.wrap(STATEMENT), Bytes.wrap(envelope));
    }
  }

  private static List<Case> cases() {
    byte[] plain = KEY.sign(STATEMENT);
    byte[] asserted = assertion(PASSKEY.site(), 5, CLIENT);
    BigInteger r = new BigInteger(1, plain, 65, 32);
    BigInteger s = new BigInteger(1, plain, 97, 32);
    Credential.Plain offCurve =
        new Credential.Plain(Bytes.wrap(P256.pair(BigInteger.ONE, BigInteger.TWO)));
    Credential.Plain zero = new Credential.Plain(Bytes.wrap(new byte[64]));
    byte[] otherKind = asserted.clone();
    otherKind[0] = 3;
    PublicKey name = KEY.publicKey();
    PublicKey passkey = PASSKEY.name();
    return List.of(
        new Case(true, name, plain, "a P-256 signature"),
        new Case(false, name, KEY.sign(new byte[32]), "another statement"),
        new Case(false, name, with(r, P256.ORDER.subtract(s)), "a high s"),
        new Case(false, name, with(BigInteger.ZERO, BigInteger.ZERO), "zeros"),
        new Case(false, name, with(P256.ORDER, s), "r is the order"),
        new Case(false, name, Arrays.copyOf(plain, plain.length + 1), "a byte more"),
        new Case(false, name, new P256Key(STATEMENT).sign(STATEMENT), "another key's envelope"),
        new Case(
            false, offCurve.name(), offCurve.envelope(P256.pair(r, s)), "a point off the curve"),
        new Case(false, zero.name(), zero.envelope(P256.pair(r, s)), "a point of zeros"),
        new Case(true, passkey, asserted, "a passkey's assertion"),
        new Case(true, passkey, assertion(PASSKEY.site(), 0x1d, CLIENT), "one that is backed up"),
        new Case(false, passkey, plain, "a passkey's point with no assertion"),
        new Case(false, name, asserted, "an assertion by a plain key"),
        new Case(false, passkey, otherKind, "an unknown kind"),
        new Case(false, passkey, assertion(Hash.ZERO, 5, CLIENT), "another site"),
        new Case(false, passkey, assertion(PASSKEY.site(), 1, CLIENT), "an unverified user"),
        new Case(false, passkey, assertion(PASSKEY.site(), 4, CLIENT), "an absent user"),
        new Case(
            false,
            passkey,
            assertion(PASSKEY.site(), 5, CLIENT.replace(".get", ".create")),
            "a registration"),
        new Case(
            false,
            passkey,
            assertion(PASSKEY.site(), 5, CLIENT.replace("\",\"origin", "A\",\"origin")),
            "a longer challenge"),
        new Case(false, passkey, assertion(PASSKEY.site(), 5, "{}"), "no challenge"),
        new Case(
            false, passkey, assertion(PASSKEY.site(), 5, CLIENT + " ".repeat(750)), "over 1 KiB"));
  }

  private static byte[] with(BigInteger r, BigInteger s) {
    return new Encoder().u8(1).raw(PASSKEY.point().array()).raw(P256.pair(r, s)).toArray();
  }

  private static byte[] assertion(Hash site, int flags, String client) {
    byte[] authenticator = new Encoder().hash(site).u8(flags).raw(new byte[4]).toArray();
    byte[] clientData = client.getBytes(UTF_8);
    byte[] message = new Encoder().raw(authenticator).hash(Hash.of(clientData)).toArray();
    return PASSKEY.envelope(KEY.ecdsa(message), authenticator, clientData);
  }

  @Test
  void theVerdictsAreThoseOfTheVectors() throws IOException {
    List<String> lines = new ArrayList<>(List.of("# verdict, key, message, envelope, and why."));
    for (Case each : cases()) {
      Signed signed = each.signed();
      assertThat(signed.isValid()).as(each.why).isEqualTo(each.isValid);
      lines.add(
          "%s %s %s %s %s"
              .formatted(
                  each.isValid ? "valid" : "invalid",
                  each.key,
                  signed.message(),
                  signed.signature(),
                  each.why));
    }
    Path file = Path.of(System.getProperty("tollgate.root"), "vectors", "credentials.txt");
    if (System.getProperty("tollgate.update") != null) {
      Files.write(file, lines);
    }
    assertThat(Files.readAllLines(file)).isEqualTo(lines);
  }

  @Test
  void theVectorUnitAndTheMemoAgree() {
    List<Signed> all = cases().stream().map(Case::signed).toList();
    BitSet expected = new BitSet();
    for (int i = 0; i < all.size(); i++) {
      expected.set(i, all.get(i).isValid());
    }
    SignatureMemo memo = new SignatureMemo(64);
    assertThat(
            List.of(
                memo.verify(all),
                memo.verify(all),
                new LaneScheduler(new KeyTables(1 << 20)).verify(all, new Timings(1, 1, 1000))))
        .containsOnly(expected);
  }

  @Test
  void validatorsAndContractsTakeNoEnvelope() {
    assertThat(KEY.publicKey().verifies(STATEMENT, KEY.sign(STATEMENT))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "EC,256,SHA256withECDSA",
    "EC,256,SHA256withECDSAinP1363Format",
    "Ed25519,255,Ed25519"
  })
  void whatTheJdkSignsIsTaken(String family, int bits, String algorithm)
      throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(family);
    generator.initialize(bits);
    for (int i = 0; i < 40; i++) {
      KeyPair pair = generator.generateKeyPair();
      Signature signer = Signature.getInstance(algorithm);
      signer.initSign(pair.getPrivate());
      signer.update(STATEMENT);
      byte[] answer = signer.sign();
      OutsideKey key = new OutsideKey(Bytes.wrap(pair.getPublic().getEncoded()));
      assertThat(key.signatureOf(STATEMENT, answer)).isNotEmpty();
      assertThatThrownBy(() -> key.signatureOf(new byte[32], answer))
          .hasMessageContaining("no signature");
      assertThatThrownBy(() -> key.publicKey(_ -> answer)).hasMessageContaining("no signature");
      assertThat(key.is(key.publicKey(test -> signed(signer, test)))).isTrue();
    }
  }

  private static byte[] signed(Signature signer, byte[] statement) {
    try {
      signer.update(statement);
      return signer.sign();
    } catch (SignatureException e) {
      throw new IllegalStateException(e);
    }
  }
}
