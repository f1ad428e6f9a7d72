package tollgate.protocol;

import java.util.List;
import java.util.Optional;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.crypto.PublicKey;

/** A deployment for this network, signed by all its signers, who may spend all its purses. */
public final class Authorized {
  private final Deployment deployment;
  private final Parties parties;

  /** Taken here, so that it is hashed by whoever checks, while the intent is in its cache. */
  private final Hash id;

  private Authorized(Deployment deployment, Parties parties) {
    this.deployment = deployment;
    this.parties = parties;
    this.id = deployment.id();
  }

  /** Checks the cheap things first, and then one signature, about 40 µs, for each signer. */
  public static Verdict<Authorized> check(Deployment deployment, Domain network) {
    return checkEndorsed(deployment, network)
        .then(
            authorized ->
                signatureFault(deployment)
                    .<Verdict<Authorized>>map(Invalid::verdict)
                    .orElseGet(() -> new Verdict.Valid<>(authorized)));
  }

  /**
   * Checks all but the signatures. It is only for bytes whose signatures an honest validator is
   * known to have verified.
   */
  public static Verdict<Authorized> checkEndorsed(Deployment deployment, Domain network) {
    Intent intent = deployment.intent();
    if (!intent.domain().equals(network)) {
      return new Invalid.WrongNetwork(intent.domain(), network).verdict();
    }
    return policyFault(intent)
        .<Verdict<Authorized>>map(Invalid::verdict)
        .orElseGet(() -> new Verdict.Valid<>(new Authorized(deployment, Parties.of(intent))));
  }

  public Deployment deployment() {
    return deployment;
  }

  public Hash id() {
    return id;
  }

  public Parties parties() {
    return parties;
  }

  public Hash payer() {
    return parties.payer();
  }

  /** The signatures do not cover the program's bytes, so they hold without them too. */
  public Authorized withoutProgram() {
    return new Authorized(deployment.withoutProgram(), parties);
  }

  public Authorized withProgram(Bytes program) {
    return new Authorized(deployment.withProgram(program), parties);
  }

  private static Optional<Invalid> policyFault(Intent intent) {
    for (Purse purse : intent.purses()) {
      Hash allowed = purse.policy().program();
      if (allowed != null && !allowed.equals(intent.program())) {
        return Optional.of(new Invalid.ProgramForbidden(purse.address(), allowed));
      }
      int missing = purse.policy().signersMissing(intent.signers());
      if (missing > 0) {
        return Optional.of(new Invalid.TooFewSigners(purse.address(), missing));
      }
    }
    return Optional.empty();
  }

  private static Optional<Invalid> signatureFault(Deployment deployment) {
    List<PublicKey> awaited = deployment.awaitedSigners();
    if (!awaited.isEmpty()) {
      return Optional.of(new Invalid.MissingSignature(awaited.getFirst()));
    }
    byte[] statement = deployment.statement().toBytes();
    List<PublicKey> signers = deployment.intent().signers();
    for (int i = 0; i < signers.size(); i++) {
      if (!signers.get(i).verifies(statement, deployment.signature(i).array())) {
        return Optional.of(new Invalid.BadSignature(signers.get(i)));
      }
    }
    return Optional.empty();
  }
}
