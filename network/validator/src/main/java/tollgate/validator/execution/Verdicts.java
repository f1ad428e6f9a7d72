package tollgate.validator.execution;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.Recent;
import tollgate.consensus.Block;
import tollgate.crypto.Domain;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Admitted;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.Invalid;
import tollgate.protocol.Verdict;

/** Checks signatures and proofs, and remembers recent verdicts. Any thread may use it. */
public final class Verdicts {
  /** Over half a second of the peak. Copies come together, and more would only burden the GC. */
  private static final int VERDICT_BYTES_MAX = 256 << 10;

  /** Counted as encoded. A checked program takes several times as much. */
  private static final int PROGRAM_BYTES_MAX = 1 << 20;

  private static final int REMEMBERED_BYTES_MIN = 512;

  private record Remembered<T>(Verdict<T> verdict, int bytes) {
    long weight() {
      return Math.max(REMEMBERED_BYTES_MIN, bytes);
    }
  }

  private final Domain domain;

  /** By the hash of all the bytes, since a badly signed copy has the same id as a good one. */
  private final Recent<Hash, Remembered<Entry>> entries =
      new Recent<>(VERDICT_BYTES_MAX, Remembered::weight);

  private final Recent<Hash, Remembered<VerifiedProgram>> programs =
      new Recent<>(PROGRAM_BYTES_MAX, Remembered::weight);

  public Verdicts(Domain domain) {
    this.domain = domain;
  }

  /** The one check that is worth making before a deployment's window or payer is looked at. */
  public Verdict<Deployment> checkNetwork(Deployment deployment) {
    Domain named = deployment.intent().domain();
    return named.equals(domain)
        ? new Verdict.Valid<>(deployment)
        : new Invalid.WrongNetwork(named, domain).verdict();
  }

  public Verdict<Entry> check(byte[] bytes) {
    Hash key = Hash.of(bytes);
    Remembered<Entry> known = entries.get(key);
    if (known != null) {
      return known.verdict();
    }
    Verdict<Entry> verdict = read(bytes, Authorized::check);
    entries.put(key, new Remembered<>(verdict, bytes.length));
    return verdict;
  }

  CheckedBlock check(Block block) {
    return checkEach(block, this::check);
  }

  /**
   * All but the signatures, for a block in which an honest validator has verified them. These
   * verdicts are not remembered, so what we endorse is always first hand.
   */
  CheckedBlock checkEndorsed(Block block) {
    return checkEach(block, bytes -> read(bytes, Authorized::checkEndorsed));
  }

  private Verdict<Entry> read(
      byte[] bytes, BiFunction<Deployment, Domain, Verdict<Authorized>> authorize) {
    return Deployment.read(bytes)
        .then(deployment -> authorize.apply(deployment, domain))
        .then(authorized -> withProgram(authorized, bytes.length));
  }

  private static CheckedBlock checkEach(Block block, Function<byte[], Verdict<Entry>> check) {
    List<byte[]> encoded;
    try {
      encoded = Decoder.whole(block.payload(), Payload::decode);
    } catch (MalformedException e) {
      return new CheckedBlock(block.lane(), List.of(), 1);
    }
    List<Entry> valid = new ArrayList<>(encoded.size());
    for (byte[] bytes : encoded) {
      if (check.apply(bytes) instanceof Verdict.Valid<Entry>(Entry entry)) {
        valid.add(entry);
      }
    }
    return new CheckedBlock(block.lane(), valid, encoded.size() - valid.size());
  }

  private Verdict<Entry> withProgram(Authorized authorized, int bytes) {
    Deployment deployment = authorized.deployment();
    Optional<Bytes> attached = deployment.programBytes();
    if (attached.isEmpty()) {
      return new Verdict.Valid<>(new Entry(authorized, null, bytes));
    }
    Hash hash = Hash.of(attached.get().array());
    if (!hash.equals(deployment.programHash())) {
      return new Invalid.ProgramMismatch(deployment.programHash(), hash).verdict();
    }
    Remembered<VerifiedProgram> program = programs.get(hash);
    if (program == null) {
      program = new Remembered<>(Admitted.program(deployment), attached.get().length());
      programs.put(hash, program);
    }
    return program.verdict().then(good -> new Verdict.Valid<>(new Entry(authorized, good, bytes)));
  }
}
