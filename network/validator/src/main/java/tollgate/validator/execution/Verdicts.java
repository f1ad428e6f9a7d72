package tollgate.validator.execution;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.Recent;
import tollgate.codec.Workers;
import tollgate.consensus.Block;
import tollgate.crypto.Domain;
import tollgate.crypto.SignatureMemo;
import tollgate.crypto.Signatures;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Admitted;
import tollgate.protocol.Authorized;
import tollgate.protocol.Deployment;
import tollgate.protocol.Invalid;
import tollgate.protocol.Verdict;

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
    return checkAll(encoded, read, workers, Function.identity());
  }

  private List<Verdict<Entry>> checkAll(
      List<byte[]> encoded,
      IntFunction<Verdict<Deployment>> read,
      Workers workers,
      Function<Entry, Entry> complete) {
    int shares = Math.max(1, encoded.size() / SHARE_ENTRIES);
    List<List<Verdict<Entry>>> results = new ArrayList<>(Collections.nCopies(shares, List.of()));
    workers.forEach(
        shares,
        share -> {
          int from = share * SHARE_ENTRIES;
          int to = share == shares - 1 ? encoded.size() : from + SHARE_ENTRIES;
          List<Verdict<Deployment>> deployments = new ArrayList<>(to - from);
          for (int i = from; i < to; i++) {
            deployments.add(read.apply(i));
          }
          List<Verdict<Entry>> verdicts = new ArrayList<>(to - from);
          for (Verdict<Authorized> signed : Authorized.checkAll(deployments, domain, signatures)) {
            int bytes = encoded.get(from + verdicts.size()).length;
            verdicts.add(signed.then(good -> withProgram(good, bytes, complete)));
          }
          results.set(share, verdicts);
        });
    List<Verdict<Entry>> all = new ArrayList<>(encoded.size());
    results.forEach(all::addAll);
    return all;
  }

  List<CheckedBlock> checkBlocks(List<Block> blocks, Workers workers) {
    List<List<byte[]>> contents = blocks.stream().map(Verdicts::entriesOf).toList();
    List<byte[]> encoded = new ArrayList<>();
    contents.forEach(encoded::addAll);
    Iterator<Verdict<Entry>> verdicts =
        checkAll(encoded, i -> Deployment.read(encoded.get(i)), workers, this::withBound)
            .iterator();
    List<CheckedBlock> checked = new ArrayList<>(blocks.size());
    for (int i = 0; i < blocks.size(); i++) {
      int count = contents.get(i).size();
      List<Entry> valid = new ArrayList<>(count);
      BitSet invalid = new BitSet(0);
      for (int place = 0; place < count; place++) {
        if (verdicts.next() instanceof Verdict.Valid<Entry>(Entry entry)) {
          valid.add(entry);
        } else {
          invalid.set(place);
        }
      }
      Block block = blocks.get(i);
      checked.add(new CheckedBlock(block.lane(), valid, invalid, Bytes.wrap(block.payload())));
    }
    return checked;
  }

  /** A payload that cannot be read counts as one invalid entry. */
  static List<byte[]> entriesOf(Block block) {
    try {
      return Decoder.whole(block.payload(), Payload::decode);
    } catch (MalformedException _) {
      return List.of(new byte[0]);
    }
  }

  /** For the doors' books. Whether its program is at hand, or fits, is for its cut to say. */
  private Entry withBound(Entry entry) {
    Authorized authorized = entry.authorized();
    VerifiedProgram program =
        entry.attached() != null
            ? entry.attached()
            : kept.apply(authorized.deployment().programHash()).orElse(null);
    return program != null
            && Admitted.check(authorized, program) instanceof Verdict.Valid<Admitted>(Admitted call)
        ? entry.with(call)
        : entry;
  }

  private Verdict<Entry> withProgram(
      Authorized authorized, int bytes, Function<Entry, Entry> complete) {
    Deployment deployment = authorized.deployment();
    if (deployment.programBytes().isEmpty()) {
      return new Verdict.Valid<>(complete.apply(new Entry(authorized, null, bytes)));
    }
    return programIn(deployment)
        .then(good -> new Verdict.Valid<>(complete.apply(new Entry(authorized, good, bytes))));
  }

  /** The verdict on the program whose bytes it carries. */
  Verdict<VerifiedProgram> programIn(Deployment deployment) {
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
