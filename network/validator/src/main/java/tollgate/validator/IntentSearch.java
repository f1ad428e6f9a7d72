package tollgate.validator;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.consensus.Block;
import tollgate.consensus.WholeCut;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Deployment;
import tollgate.protocol.Intent;
import tollgate.protocol.Receipt;
import tollgate.protocol.Verdict;
import tollgate.validator.answer.Answer;
import tollgate.validator.answer.Asker;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.execution.Payload;
import tollgate.validator.feed.Feeder;
import tollgate.validator.history.History;

/**
 * Finds what some deployments' signers signed, in the cuts that are kept. Most lie in the cut of
 * their first receipt. One that was delayed lies below it, so the search goes on downwards. Each
 * cut is read once, as one errand.
 */
public final class IntentSearch {
  /** An answer takes no more once it has so many bytes. */
  static final int FOUND_BYTES_MAX = 2 << 20;

  /** A delayed deployment waits half a minute for its imports, and few cuts for its funds. */
  static final long DELAY_MS_MAX = 600_000;

  private static final int IDS_IN_AN_ERRAND = 8;

  public sealed interface Finding permits Found, Lack {}

  public record Found(Intent intent, Optional<VerifiedProgram> program) implements Finding {}

  public enum Lack implements Finding {
    /** There is no receipt with that id here. */
    UNKNOWN,
    /** A service sent it. */
    NO_SIGNER,
    PRUNED,
    /** The answer is full. */
    LEFT_OUT
  }

  /**
   * What became of each id.
   *
   * @param cutBytes all that was read for it
   */
  public record Findings(Map<Hash, Finding> byId, long cutBytes) {}

  private record Scan(List<Deployment> found, long timeMs, int bytes) {}

  private final History history;
  private final Inquiries inquiries;
  private final Supplier<? extends Feeder.Origin> origin;
  private final LongPredicate isCutSought;
  private final Consumer<Answer<Findings>> answer;
  private final Map<Hash, Finding> findings = new LinkedHashMap<>();
  private final Map<Hash, Optional<VerifiedProgram>> programs = new HashMap<>();

  /** By the next height to read: the ids, each with the time of its first receipt. */
  private final NavigableMap<Long, Map<Hash, Long>> sought = new TreeMap<>();

  private long cutBytes;
  private long foundBytes;

  IntentSearch(
      History history,
      Inquiries inquiries,
      Supplier<? extends Feeder.Origin> origin,
      LongPredicate isCutSought,
      Consumer<Answer<Findings>> answer) {
    this.isCutSought = isCutSought;
    this.history = history;
    this.inquiries = inquiries;
    this.origin = origin;
    this.answer = answer;
  }

  void start(List<Hash> ids) {
    ids.forEach(id -> findings.put(id, Lack.UNKNOWN));
    place(List.copyOf(findings.keySet()));
  }

  private void place(List<Hash> ids) {
    if (ids.isEmpty()) {
      readOn();
      return;
    }
    List<Hash> some = ids.subList(0, Math.min(ids.size(), IDS_IN_AN_ERRAND));
    inquiries.firstReceipts(
        some,
        then(
            (List<Receipt> receipts) -> {
              receipts.forEach(this::seek);
              place(ids.subList(some.size(), ids.size()));
            }));
  }

  private void seek(Receipt first) {
    if (first.isOfMessage()) {
      findings.put(first.id(), Lack.NO_SIGNER);
    } else if (Inquiries.isLater(first)) {
      findings.put(first.id(), Lack.PRUNED);
    } else {
      findings.put(first.id(), Lack.LEFT_OUT);
      sought.computeIfAbsent(first.height(), _ -> new HashMap<>()).put(first.id(), first.timeMs());
    }
  }

  private void readOn() {
    if (sought.isEmpty() || foundBytes >= FOUND_BYTES_MAX) {
      answer.accept(new Answer.Given<>(new Findings(findings, cutBytes)));
      return;
    }
    if (!origin.get().ordering().isStarted()) {
      answer.accept(new Answer.Withheld<>(Phase.CATCHING_UP.whyClosed().orElseThrow()));
      return;
    }
    long height = sought.lastKey();
    Map<Hash, Long> wanted = sought.pollLastEntry().getValue();
    Supplier<List<byte[]>> cuts = origin.get().readCuts(height, height);
    history.askDear(
        _ -> cuts.get().stream().findFirst().map(cut -> scan(cut, wanted.keySet())),
        then((Optional<Scan> scan) -> onScan(height, wanted, scan)));
  }

  private void onScan(long height, Map<Hash, Long> wanted, Optional<Scan> scan) {
    if (scan.isEmpty() && isCutSought.test(height)) {
      answer.accept(new Answer.Withheld<>(Inquiries.FILLING));
      return;
    }
    List<Deployment> found = scan.map(Scan::found).orElse(List.of());
    cutBytes += scan.map(Scan::bytes).orElse(0);
    found.forEach(it -> wanted.remove(it.id()));
    wanted.forEach(
        (id, timeMs) -> {
          if (height > 1 && scan.isPresent() && timeMs - scan.get().timeMs() < DELAY_MS_MAX) {
            sought.computeIfAbsent(height - 1, _ -> new HashMap<>()).put(id, timeMs);
          } else {
            findings.put(id, Lack.PRUNED);
          }
        });
    take(found.iterator());
  }

  /** Adds each with its program, which is looked up once. */
  private void take(Iterator<Deployment> found) {
    while (found.hasNext() && foundBytes < FOUND_BYTES_MAX) {
      Deployment next = found.next();
      if (!programs.containsKey(next.programHash())) {
        history.program(
            next.programHash(),
            next.programBytes(),
            then(
                (Optional<VerifiedProgram> program) -> {
                  programs.put(next.programHash(), program);
                  add(next.intent());
                  take(found);
                }));
        return;
      }
      add(next.intent());
    }
    readOn();
  }

  private void add(Intent intent) {
    Optional<VerifiedProgram> program = programs.getOrDefault(intent.program(), Optional.empty());
    findings.put(intent.id(), new Found(intent, program));
    foundBytes += intent.toBytes().length() + program.map(it -> it.bytes().length).orElse(0);
  }

  /** A liar's block may hold any bytes, and the same deployment many times. */
  private static Scan scan(byte[] bytes, Set<Hash> wanted) {
    WholeCut cut = WholeCut.fromBytes(bytes);
    Map<Hash, Deployment> found = new LinkedHashMap<>();
    for (Block block : cut.blocks()) {
      for (byte[] entry : entriesOf(block)) {
        if (found.size() < wanted.size()
            && Deployment.read(entry) instanceof Verdict.Valid<Deployment>(var it)
            && wanted.contains(it.id())) {
          found.putIfAbsent(it.id(), it);
        }
      }
    }
    return new Scan(List.copyOf(found.values()), cut.cut().timeMs(), bytes.length);
  }

  private static List<byte[]> entriesOf(Block block) {
    try {
      return Decoder.whole(block.payload(), Payload::decode);
    } catch (MalformedException _) {
      return List.of();
    }
  }

  private <T> Consumer<Answer<T>> then(Consumer<T> next) {
    return result -> {
      switch (result) {
        case Answer.Withheld<T>(Unavailable why) -> answer.accept(new Answer.Withheld<>(why));
        case Answer.Given<T>(T value) -> {
          if (!(answer instanceof Asker<Findings> asker && asker.hasLeft().getAsBoolean())) {
            next.accept(value);
          }
        }
      }
    };
  }
}
