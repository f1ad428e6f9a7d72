package tollgate.validator.execution;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.codec.Workers;
import tollgate.consensus.Block;
import tollgate.crypto.Domain;
import tollgate.crypto.SignatureMemo;
import tollgate.crypto.Signatures;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Admitted;
import tollgate.protocol.Authorized;
import tollgate.protocol.Call;
import tollgate.protocol.Deployment;
import tollgate.protocol.Intent;
import tollgate.protocol.Invalid;
import tollgate.protocol.Packed;
import tollgate.protocol.Verdict;
import tollgate.state.CheckedCut;

/** Checks signatures and proofs, and remembers recent verdicts. Any thread may use it. */
public final class Verdicts {
  /** Four seconds at 8,000 a second. Copies and second proposals come sooner. */
  private static final int SIGNATURES_MIN = 32_768;

  /** About a millisecond of work, which is worth waking another thread for. */
  private static final int SHARE_ENTRIES = 8 * Signatures.GROUP;

  /** Counted as encoded. A checked program takes several times as much. */
  private static final int PROGRAM_BYTES_MAX = 1 << 20;

  private static final int REMEMBERED_BYTES_MIN = 512;

  private record Remembered<T>(Verdict<T> verdict, int bytes) {
    long weight() {
      return Math.max(REMEMBERED_BYTES_MIN, bytes);
    }
  }

  private final Domain domain;

  private final SignatureMemo signatures = new SignatureMemo(SIGNATURES_MIN);
  private final Recent<Hash, Remembered<VerifiedProgram>> programs =
      new Recent<>(PROGRAM_BYTES_MAX, Remembered::weight);

  private volatile Function<Hash, Optional<VerifiedProgram>> kept = _ -> Optional.empty();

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

  /** Says where the programs are that entries name by hash. It must serve any thread. */
  public void findProgramsWith(Function<Hash, Optional<VerifiedProgram>> finder) {
    kept = finder;
  }

  /** How many signatures have been verified, as opposed to remembered. */
  public long signaturesVerified() {
    return signatures.verified();
  }

  public Verdict<Entry> check(byte[] bytes) {
    return checkAll(List.of(bytes), _ -> Deployment.read(bytes), Workers.NONE).getFirst();
  }

  /**
   * A verdict for each, in order, with no bound yet. Together their signatures cost less.
   *
   * @param read gives what {@link Deployment#read} does, by index
   */
  public List<Verdict<Entry>> checkAll(
      List<byte[]> encoded, IntFunction<Verdict<Deployment>> read, Workers workers) {
    List<Verdict<Entry>> verdicts = new ArrayList<>(Collections.nCopies(encoded.size(), null));
    checkEach(
        encoded.size(),
        read,
        workers,
        (signed, i) -> verdicts.set(i, withProgram(signed, encoded.get(i).length)));
    return verdicts;
  }

  private void checkEach(
      int count,
      IntFunction<Verdict<Deployment>> read,
      Workers workers,
      ObjIntConsumer<Verdict<Authorized>> taker) {
    int shares = Math.max(1, count / SHARE_ENTRIES);
    workers.forEach(
        shares,
        share -> {
          int from = share * SHARE_ENTRIES;
          int to = share == shares - 1 ? count : from + SHARE_ENTRIES;
          List<Verdict<Deployment>> deployments = new ArrayList<>(to - from);
          for (int i = from; i < to; i++) {
            deployments.add(read.apply(i));
          }
          List<Verdict<Authorized>> signed = Authorized.checkAll(deployments, domain, signatures);
          for (int i = from; i < to; i++) {
            taker.accept(signed.get(i - from), i);
          }
        });
  }

  List<CheckedBlock> checkBlocks(List<Block> blocks, Workers workers) {
    Payload[] payloads = new Payload[blocks.size()];
    int[] firsts = new int[payloads.length + 1];
    for (int i = 0; i < payloads.length; i++) {
      payloads[i] = Payload.in(blocks.get(i).payload());
      firsts[i + 1] = firsts[i] + payloads[i].count();
    }
    int[] blockOf = new int[firsts[payloads.length]];
    for (int i = 0; i < payloads.length; i++) {
      Arrays.fill(blockOf, firsts[i], firsts[i + 1], i);
    }
    @Nullable Entry[] entries = new Entry[blockOf.length];
    checkEach(
        entries.length,
        i -> payloads[blockOf[i]].read(i - firsts[blockOf[i]]),
        workers,
        (signed, i) ->
            entries[i] = withBound(signed, payloads[blockOf[i]].length(i - firsts[blockOf[i]])));
    List<@Nullable Entry> all = Arrays.asList(entries);
    List<CheckedBlock> checked = new ArrayList<>(payloads.length);
    for (int i = 0; i < payloads.length; i++) {
      checked.add(CheckedBlock.of(blocks.get(i).lane(), payloads[i], all, firsts[i]));
    }
    return checked;
  }

  /** Gives a valid entry back for its cut to run. */
  CheckedCut.Entry unpack(Packed entries, int index) {
    Authorized entry = entries.unpack(index);
    boolean carries = entries.programBytes(index) > 0;
    return new CheckedCut.Entry(entry, carries ? programIn(entry.deployment()).orThrow() : null);
  }

  /**
   * Nothing, if it is invalid. The bound is for the doors' books. Whether its program is at hand,
   * or fits, is for its cut to say.
   */
  private @Nullable Entry withBound(Verdict<Authorized> signed, int bytes) {
    if (!(withProgram(signed, bytes) instanceof Verdict.Valid<Entry>(Entry entry))) {
      return null;
    }
    Intent intent = entry.authorized().deployment().intent();
    VerifiedProgram program =
        entry.attached() != null ? entry.attached() : kept.apply(intent.program()).orElse(null);
    return program == null
        ? entry
        : new Entry(
            entry.authorized(),
            entry.attached(),
            bytes,
            Call.boundOf(intent, program),
            Call.workOf(intent, program));
  }

  private Verdict<Entry> withProgram(Verdict<Authorized> signed, int bytes) {
    if (signed instanceof Verdict.Valid<Authorized>(Authorized good)
        && good.deployment().programSize() == 0) {
      return new Verdict.Valid<>(new Entry(good, null, bytes));
    }
    return signed.then(
        good ->
            programIn(good.deployment())
                .then(program -> new Verdict.Valid<>(new Entry(good, program, bytes))));
  }

  /** The verdict on the program whose bytes it carries. */
  private Verdict<VerifiedProgram> programIn(Deployment deployment) {
    Bytes attached = deployment.programBytes().orElseThrow();
    Hash hash = Hash.of(attached.array());
    if (!hash.equals(deployment.programHash())) {
      return new Invalid.ProgramMismatch(deployment.programHash(), hash).verdict();
    }
    Remembered<VerifiedProgram> program = programs.get(hash);
    if (program == null) {
      program = new Remembered<>(Admitted.program(deployment), attached.length());
      programs.put(hash, program);
    }
    return program.verdict();
  }
}
