package tollgate.node.link;

import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Committee;
import tollgate.crypto.PublicKey;
import tollgate.crypto.Signer;

/**
 * The first frame on a link: a member's word that the sender's TLS certificate is its own. A copy
 * is useless without the certificate's private key.
 */
record Hello(Hash networkId, Hash fingerprint, PublicKey identity, Bytes signature) {
  static final int VERSION = 1;
  static final int BYTES_MAX = 256;

  static Hello sign(Roster roster, Signer signer, byte[] certificate) {
    Committee committee = roster.committee();
    return new Hello(
        committee.domain().networkId(),
        roster.fingerprint(),
        signer.identity(),
        signer.sign(statement(committee, certificate)));
  }

  static Hello decode(Decoder in) {
    in.version(VERSION, "its link protocol");
    return new Hello(in.hash(), in.hash(), PublicKey.decode(in), Bytes.wrap(in.bytes(BYTES_MAX)));
  }

  byte[] toBytes() {
    Encoder out = new Encoder().u8(VERSION).hash(networkId).hash(fingerprint);
    identity.encode(out);
    return out.bytes(signature.array()).toArray();
  }

  /** The index of the member who vouches for the certificate. Throws if there is none. */
  int authenticate(Roster roster, byte[] certificate) {
    Committee committee = roster.committee();
    if (!networkId.equals(committee.domain().networkId())) {
      throw new MalformedException("it belongs to network " + networkId);
    }
    if (!fingerprint.equals(roster.fingerprint())) {
      throw new MalformedException(
          "its network file lists other validators or balances, or only one of us is in a recovery");
    }
    int member =
        committee
            .indexOf(identity)
            .orElseThrow(() -> new MalformedException(identity + " is not in the committee"));
    if (!isSignedIn(committee, certificate)) {
      throw new MalformedException(
          "its certificate is not signed by validator " + member + " in our epoch");
    }
    return member;
  }

  boolean isSignedIn(Committee committee, byte[] certificate) {
    return committee.indexOf(identity).stream()
        .anyMatch(
            it -> committee.scheme().isSignedBy(it, statement(committee, certificate), signature));
  }

  private static Hash statement(Committee committee, byte[] certificate) {
    return committee.domain().statement("link-certificate", Hash.of(certificate));
  }
}
