package tollgate.protocol;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.Invariant;
import tollgate.crypto.Domain;
import tollgate.crypto.PublicKey;
import tollgate.crypto.SignatureMemo;
import tollgate.crypto.Signatures;
import tollgate.crypto.Signed;

/**
 * A deployment for this network, signed by all its keys, whose signers may spend all its purses.
 * Whether those keys still sign for them is for {@link Authority} to say.
 */
public final class Authorized {
  private final Deployment deployment;
  private final Parties parties;

  /** Taken here, so that it is hashed by whoever checks, while the intent is in its cache. */
  private final Hash id;

  /** The loop asks for it long after the parties have left the cache. */
  private final Hash payer;

  /** A deployment whose signatures stand in a longer list, from place {@code first} on. */
  private record Unverified(Deployment deployment, int first) {
    Verdict<Authorized> judge(BitSet valid) {
      List<PublicKey> signers = deployment.intent().keys();
      int bad = valid.nextClearBit(first) - first;
      return bad < signers.size()
          ? new Invalid.BadSignature(signers.get(bad)).verdict()
          : new Verdict.Valid<>(new Authorized(deployment, Parties.of(deployment.intent())));
    }
  }

  /** The ids of some that were authorized, in one array. An id covers all that was signed. */
  public static final class Ids {
    private static final int WORDS = Hash.BYTES / Long.BYTES;

    private final long[] words;

    public Ids(List<Authorized> all) {
      words = new long[WORDS * all.size()];
      for (int i = 0; i < all.size(); i++) {
        all.get(i).id.write(words, WORDS * i);
      }
    }

    /** Takes the deployment at an index, read anew, and verifies no signature again. */
    public Authorized recall(int index, Deployment deployment) {
      Invariant.check(
          deployment.id().equals(Hash.read(words, WORDS * index)), "only the same is recalled");
      return new Authorized(deployment, Parties.of(deployment.intent()));
    }
  }

  private Authorized(Deployment deployment, Parties parties) {
    this.deployment = deployment;
    this.parties = parties;
    this.id = deployment.id();
    this.payer = parties.payer();
  }

  /** Checks the cheap things first, and then one signature, about 40 µs, for each signer. */
  public static Verdict<Authorized> check(Deployment deployment, Domain network) {
    return checkAll(List.of(new Verdict.Valid<>(deployment)), network).getFirst();
  }

  /** Checks each that was read, for less than one by one. Those that were not keep their reason. */
  public static List<Verdict<Authorized>> checkAll(List<Verdict<Deployment>> read, Domain network) {
    return checkAll(read, network, Signatures::verify);
  }

  /** The same, without verifying again what the memo has seen. */
  public static List<Verdict<Authorized>> checkAll(
      List<Verdict<Deployment>> read, Domain network, SignatureMemo memo) {
    return checkAll(read, network, memo::verify);
  }

  private static List<Verdict<Authorized>> checkAll(
      List<Verdict<Deployment>> read, Domain network, Function<List<Signed>, BitSet> verifier) {
    List<Signed> signatures = new ArrayList<>(read.size());
    List<Verdict<Unverified>> all = new ArrayList<>(read.size());
    for (Verdict<Deployment> each : read) {
      all.add(each.then(deployment -> checkAllButSignatures(deployment, network, signatures)));
    }
    BitSet valid = verifier.apply(signatures);
    return all.stream().map(each -> each.then(waiting -> waiting.judge(valid))).toList();
  }

  /** Finds the faults that no signatures could mend. */
  public static Verdict<Deployment> checkUnsigned(Deployment deployment, Domain network) {
    Intent intent = deployment.intent();
    Optional<Invalid> fault =
        intent.domain().equals(network)
            ? policyFault(intent)
            : Optional.of(new Invalid.WrongNetwork(intent.domain(), network));
    return fault.isPresent() ? fault.get().verdict() : new Verdict.Valid<>(deployment);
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
    return payer;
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

  private static Verdict<Unverified> checkAllButSignatures(
      Deployment deployment, Domain network, List<Signed> toVerify) {
    Intent intent = deployment.intent();
    if (checkUnsigned(deployment, network) instanceof Verdict.Rejected<Deployment>(Invalid why)) {
      return why.verdict();
    }
    List<PublicKey> keys = intent.keys();
    for (int i = 0; i < keys.size(); i++) {
      if (deployment.signature(i).length() == 0) {
        return new Invalid.MissingSignature(keys.get(i)).verdict();
      }
    }
    Unverified unverified = new Unverified(deployment, toVerify.size());
    Bytes statement = Bytes.wrap(deployment.statement().toBytes());
    for (int i = 0; i < keys.size(); i++) {
      toVerify.add(new Signed(keys.get(i), statement, deployment.signature(i)));
    }
    return new Verdict.Valid<>(unverified);
  }
}
