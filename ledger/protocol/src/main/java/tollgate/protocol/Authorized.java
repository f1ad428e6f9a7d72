package tollgate.protocol;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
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

  Authorized(Deployment deployment, Parties parties) {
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
    List<Verdict<Deployment>> unverified = new ArrayList<>(read.size());
    // Each one's signatures stand in the list from this place on.
    int[] firsts = new int[read.size()];
    for (int i = 0; i < firsts.length; i++) {
      firsts[i] = signatures.size();
      unverified.add(checkAllButSignatures(read.get(i), network, signatures));
    }
    BitSet valid = verifier.apply(signatures);
    List<Verdict<Authorized>> verdicts = new ArrayList<>(firsts.length);
    for (int i = 0; i < firsts.length; i++) {
      verdicts.add(judge(unverified.get(i), valid, firsts[i]));
    }
    return verdicts;
  }

  private static Verdict<Authorized> judge(Verdict<Deployment> read, BitSet valid, int first) {
    if (read instanceof Verdict.Rejected<Deployment>(Invalid why)) {
      return why.verdict();
    }
    Deployment deployment = read.orThrow();
    List<PublicKey> signers = deployment.intent().keys();
    int bad = valid.nextClearBit(first) - first;
    return bad < signers.size()
        ? new Invalid.BadSignature(signers.get(bad)).verdict()
        : new Verdict.Valid<>(new Authorized(deployment, Parties.of(deployment.intent())));
  }

  /** Finds the faults that no signatures could mend. */
  public static Verdict<Deployment> checkUnsigned(Deployment deployment, Domain network) {
    Invalid fault = faultOf(deployment.intent(), network);
    return fault != null ? fault.verdict() : new Verdict.Valid<>(deployment);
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

  private static @Nullable Invalid faultOf(Intent intent, Domain network) {
    if (!intent.domain().equals(network)) {
      return new Invalid.WrongNetwork(intent.domain(), network);
    }
    for (int i = 0; i < intent.purses().size(); i++) {
      Purse purse = intent.purses().get(i);
      Hash allowed = purse.policy().program();
      if (allowed != null && !allowed.equals(intent.program())) {
        return new Invalid.ProgramForbidden(purse.address(), allowed);
      }
      int missing = purse.policy().signersMissing(intent.signers());
      if (missing > 0) {
        return new Invalid.TooFewSigners(purse.address(), missing);
      }
    }
    return null;
  }

  private static Verdict<Deployment> checkAllButSignatures(
      Verdict<Deployment> read, Domain network, List<Signed> toVerify) {
    if (!(read instanceof Verdict.Valid<Deployment>(Deployment deployment))) {
      return read;
    }
    Invalid fault = faultOf(deployment.intent(), network);
    if (fault != null) {
      return fault.verdict();
    }
    List<PublicKey> keys = deployment.intent().keys();
    for (int i = 0; i < keys.size(); i++) {
      if (deployment.signature(i).length() == 0) {
        return new Invalid.MissingSignature(keys.get(i)).verdict();
      }
    }
    Bytes statement = Bytes.wrap(deployment.statement().toBytes());
    for (int i = 0; i < keys.size(); i++) {
      toVerify.add(new Signed(keys.get(i), statement, deployment.signature(i)));
    }
    return read;
  }
}
