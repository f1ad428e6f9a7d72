package tollgate.sim.faults;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.crypto.SigningKey;
import tollgate.hostile.Family;
import tollgate.protocol.ApprovedChange;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Intent;
import tollgate.protocol.Purse;
import tollgate.protocol.Verdict;
import tollgate.protocol.Window;
import tollgate.validator.execution.Payload;
import tollgate.validator.rules.SwitchCertificate;

/** Entries that no honest door lets in. */
final class Junk {
  private static final Bytes UNSOUND = Bytes.wrap(Family.COPIED_STACK.program(Family.BYTES_MIN, 0));

  private Junk() {}

  /** Puts a forged copy, an unsound program and noise ahead of a payload's first entry. */
  static byte[] mixedInto(byte[] payload, Domain users) {
    if (ApprovedChange.isPayload(payload) || SwitchCertificate.isPayload(payload)) {
      return payload;
    }
    List<byte[]> honest = Decoder.whole(payload, Payload::decode);
    List<byte[]> entries = new ArrayList<>();
    if (!honest.isEmpty()
        && Deployment.read(honest.getFirst()) instanceof Verdict.Valid<Deployment>(var real)) {
      Bytes forged = Bytes.wrap(new byte[64]);
      entries.add(real.withSignature(real.intent().signers().getFirst(), forged).toBytes());
      entries.add(unsound(users, real.window()).toBytes());
      entries.add(new byte[] {1, 2, 3});
    }
    entries.addAll(honest);
    return Payload.of(entries);
  }

  private static Deployment unsound(Domain users, Window window) {
    SigningKey key = DevelopmentPurses.key(0);
    Intent intent =
        Intent.builder(users, Hash.of(UNSOUND.array()), window, 0)
            .signer(key.publicKey())
            .purse(Purse.of(key.publicKey()))
            .build();
    return Deployment.unsigned(intent).signedBy(key).withProgram(UNSOUND);
  }
}
