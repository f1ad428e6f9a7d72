package tollgate.validator.execution;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.IntFunction;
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
    return checkAll(List.of(bytes)).getFirst();
  }

  /** A verdict for each, in order. Together their signatures cost less. */
  public List<Verdict<Entry>> checkAll(List<byte[]> encoded) {
    return checkAll(encoded, i -> Deployment.read(encoded.get(i)));
  }

  /** The same for a caller that has what {@link Deployment#read} gave for each, by its index. */
  public List<Verdict<Entry>> checkAll(
      List<byte[]> encoded, IntFunction<Verdict<Deployment>> read) {
    List<Hash> keys = encoded.stream().map(Hash::of).toList();
    Map<Hash, Verdict<Entry>> verdicts = HashMap.newHashMap(keys.size());
    SequencedMap<Hash, Integer> unknown = LinkedHashMap.newLinkedHashMap(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      Remembered<Entry> known = entries.get(keys.get(i));
      if (known == null) {
        unknown.put(keys.get(i), i);
      } else {
        verdicts.put(keys.get(i), known.verdict());
      }
    }
    Iterator<Verdict<Authorized>> checked =
        Authorized.checkAll(unknown.values().stream().map(read::apply).toList(), domain).iterator();
    unknown.forEach(
        (key, index) -> {
          byte[] bytes = encoded.get(index);
          Verdict<Entry> verdict = checked.next().then(good -> withProgram(good, bytes.length));
          entries.put(key, new Remembered<>(verdict, bytes.length));
          verdicts.put(key, verdict);
        });
    return keys.stream().map(verdicts::get).toList();
  }

  List<CheckedBlock> checkBlocks(List<Block> blocks) {
    List<List<byte[]>> contents = blocks.stream().map(Verdicts::entriesOf).toList();
    Iterator<Verdict<Entry>> verdicts =
        checkAll(contents.stream().flatMap(List::stream).toList()).iterator();
    List<CheckedBlock> checked = new ArrayList<>(blocks.size());
    for (int i = 0; i < blocks.size(); i++) {
      int count = contents.get(i).size();
      List<Entry> valid = new ArrayList<>(count);
      for (int seen = 0; seen < count; seen++) {
        if (verdicts.next() instanceof Verdict.Valid<Entry>(Entry entry)) {
          valid.add(entry);
        }
      }
      checked.add(new CheckedBlock(blocks.get(i).lane(), valid, count - valid.size()));
    }
    return checked;
  }

  /** A payload that cannot be read counts as one invalid entry. */
  private static List<byte[]> entriesOf(Block block) {
    try {
      return Decoder.whole(block.payload(), Payload::decode);
    } catch (MalformedException _) {
      return List.of(new byte[0]);
    }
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
