package tollgate.crypto;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.Base64;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;

/**
 * A user's key of another kind than Ed25519. Its 32-byte name is a hash, which stands wherever a
 * {@link PublicKey} does. So its signature comes in an envelope: the kind, the point, the 64 bytes
 * of ECDSA, and for a passkey what the authenticator and the browser have added.
 */
public sealed interface Credential {
  /** The bytes of a P-256 key's or a passkey's signature. */
  int ENVELOPE_BYTES_MAX = 1024;

  /** How many Ed25519 signatures take as long to verify as one envelope. */
  int WEIGHT = 3;

  PublicKey name();

  /** A key that signs the statement itself, as key services and smart cards do. */
  record Plain(Bytes point) implements Credential {
    private static final int KIND = 1;

    @Override
    public PublicKey name() {
      return nameOf(KIND, point, new byte[0]);
    }

    /** {@code signature} is r and s, where s may be high. */
    public byte[] envelope(byte[] signature) {
      return new Encoder().u8(KIND).raw(point.array()).raw(P256.lowered(signature)).toArray();
    }
  }

  /**
   * A WebAuthn key, whose challenge is the statement.
   *
   * @param site the hash of the relying party's id
   */
  record Passkey(Bytes point, Hash site) implements Credential {
    private static final int KIND = 2;
    private static final int AUTHENTICATOR_BYTES_MIN = 37;
    private static final int USER_PRESENT_AND_VERIFIED = 0b101;

    @Override
    public PublicKey name() {
      return nameOf(KIND, point, site.toBytes());
    }

    public byte[] envelope(byte[] signature, byte[] authenticatorData, byte[] clientData) {
      return new Encoder()
          .u8(KIND)
          .raw(point.array())
          .raw(P256.lowered(signature))
          .bytes(authenticatorData)
          .bytes(clientData)
          .toArray();
    }

    /** WebAuthn fixes how the client data starts, so no JSON is parsed. The counter is ignored. */
    private static boolean asserts(byte[] statement, byte[] authenticatorData, byte[] clientData) {
      String challenge = Base64.getUrlEncoder().withoutPadding().encodeToString(statement);
      byte[] start =
          ("{\"type\":\"webauthn.get\",\"challenge\":\"" + challenge + '"').getBytes(US_ASCII);
      return authenticatorData.length >= AUTHENTICATOR_BYTES_MIN
          && (authenticatorData[Hash.BYTES] & USER_PRESENT_AND_VERIFIED)
              == USER_PRESENT_AND_VERIFIED
          && Arrays.equals(
              start, 0, start.length, clientData, 0, Math.min(start.length, clientData.length));
    }
  }

  /** Whether a signature is too long to be one of Ed25519. */
  static boolean isEnvelope(Bytes signature) {
    return signature.length() > PublicKey.SIGNATURE_BYTES;
  }

  /** Whether an envelope holds a signature on a statement by the credential with that name. */
  static boolean verifies(PublicKey name, byte[] statement, byte[] envelope) {
    try {
      Decoder in = new Decoder(envelope);
      int kind = in.u8();
      Bytes point = Bytes.wrap(in.raw(P256.POINT_BYTES));
      byte[] signature = in.raw(P256.SIGNATURE_BYTES);
      if (kind == Plain.KIND) {
        in.finish();
        return new Plain(point).name().equals(name) && P256.verifies(point, statement, signature);
      }
      byte[] authenticatorData = in.bytes(ENVELOPE_BYTES_MAX);
      byte[] clientData = in.bytes(ENVELOPE_BYTES_MAX);
      in.finish();
      return kind == Passkey.KIND
          && envelope.length <= ENVELOPE_BYTES_MAX
          && Passkey.asserts(statement, authenticatorData, clientData)
          && new Passkey(point, Hash.read(authenticatorData, 0)).name().equals(name)
          && P256.verifies(
              point,
              new Encoder().raw(authenticatorData).hash(Hash.of(clientData)).toArray(),
              signature);
    } catch (MalformedException _) {
      return false;
    }
  }

  private static PublicKey nameOf(int kind, Bytes point, byte[] site) {
    return PublicKey.of(
        Encoder.hashOf(out -> out.text("tollgate/key").u8(kind).raw(point.array()).raw(site)));
  }
}
