package tollgate.protocol;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.RandomAccess;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.Workers;

/**
 * A cut's receipts with their bytes, which are made once for its tree and for the history. What is
 * asked of every receipt once it is certified lies flat beside those, since by then its objects
 * have left the processor's cache.
 */
public final class EncodedReceipts extends AbstractList<Receipt> implements RandomAccess {
  private static final int RECEIPTS_IN_A_RUN = 32;
  private static final int USUAL_BYTES_MAX = 448;
  private static final int USUAL_KEYS_MAX = 7;

  private final @Nullable List<Receipt> receipts;
  private final Run[] runs;
  private final int size;
  private volatile @Nullable ReceiptTree tree;

  /** Some neighbours, which one thread encodes. */
  private static final class Run {
    private static final int WORDS = Hash.BYTES / Long.BYTES;

    final Hash[] leaves;
    final Hash[] programs;
    final long[] largestCredits;

    // Where each begins, and where the last ends.
    final int[] starts;
    final int[] keyStarts;

    byte[] bytes = {};

    /** Of each its id, and then its topics. */
    long[] keys;

    Run(int count) {
      leaves = new Hash[count];
      programs = new Hash[count];
      largestCredits = new long[count];
      starts = new int[count + 1];
      keyStarts = new int[count + 1];
      keys = new long[USUAL_KEYS_MAX * WORDS * count];
    }

    /** {@code topics} is any list that it may use. */
    void note(int index, Receipt receipt, Hash leaf, int sizeBytes, List<Hash> topics) {
      leaves[index] = leaf;
      programs[index] = receipt.program();
      largestCredits[index] = largestCreditIfUsual(receipt);
      starts[index + 1] = starts[index] + sizeBytes;
      topics.clear();
      Topics.addTo(topics, receipt);
      int at = keyStarts[index];
      keyStarts[index + 1] = at + WORDS * (1 + topics.size());
      if (keyStarts[index + 1] > keys.length) {
        keys = Arrays.copyOf(keys, keyStarts[index + 1] + keys.length / 2);
      }
      receipt.id().write(keys, at);
      for (int i = 0; i < topics.size(); i++) {
        topics.get(i).write(keys, at + WORDS * (1 + i));
      }
    }

    void forEachKey(int firstIndex, ObjIntConsumer<Hash> action) {
      for (int index = 0; index < leaves.length; index++) {
        for (int at = keyStarts[index]; at < keyStarts[index + 1]; at += WORDS) {
          action.accept(Hash.read(keys, at), firstIndex + index);
        }
      }
    }
  }

  public EncodedReceipts(List<Receipt> receipts, Workers workers) {
    this(receipts, runsFor(receipts.size()), receipts.size());
    workers.forEach(runs.length, number -> runs[number] = encodeRun(receipts, number));
  }

  private EncodedReceipts(@Nullable List<Receipt> receipts, Run[] runs, int size) {
    this.receipts = receipts;
    this.runs = runs;
    this.size = size;
  }

  /**
   * Reads what {@link #encode} wrote. Hashing those bytes costs far less than making them again.
   */
  public static EncodedReceipts fromBytes(byte[] encoded) {
    return Decoder.whole(encoded, in -> new EncodedReceipts(in, encoded));
  }

  /** The same from a decoder, which was given all of {@code encoded}. */
  public EncodedReceipts(Decoder in, byte[] encoded) {
    Receipt[] read = new Receipt[in.count(in.remaining() / Hash.BYTES)];
    this.receipts = Arrays.asList(read);
    this.runs = runsFor(read.length);
    this.size = read.length;
    List<Hash> topics = new ArrayList<>();
    for (int number = 0; number < runs.length; number++) {
      Run run = new Run(countIn(number));
      int start = in.position();
      for (int i = 0; i < run.leaves.length; i++) {
        int from = in.position();
        Receipt receipt = Receipt.decode(in);
        read[number * RECEIPTS_IN_A_RUN + i] = receipt;
        run.note(
            i, receipt, in.hashSince(from, ReceiptTree.LEAF_TAG), in.position() - from, topics);
      }
      run.bytes = Arrays.copyOfRange(encoded, start, in.position());
      runs[number] = run;
    }
  }

  /** Encodes them, unless they have been. */
  public static EncodedReceipts of(List<Receipt> receipts, Workers workers) {
    return receipts instanceof EncodedReceipts it ? it : new EncodedReceipts(receipts, workers);
  }

  /** As a list, however they are held. */
  public static Encoder encode(List<Receipt> receipts, Encoder out) {
    if (!(receipts instanceof EncodedReceipts encoded)) {
      return out.list(receipts, Receipt::encode);
    }
    out.nat(encoded.size());
    for (Run run : encoded.runs) {
      out.raw(run.bytes, 0, run.starts[run.leaves.length]);
    }
    return out;
  }

  /** The same, decoding each when it is asked for. So the collector has next to nothing to copy. */
  public EncodedReceipts withoutObjects() {
    return new EncodedReceipts(null, runs, size);
  }

  /** It is kept, since history stores one of its levels. */
  public ReceiptTree tree(Hash previousRoot, Workers workers) {
    ReceiptTree known = tree;
    if (known == null || !known.previousRoot().equals(previousRoot)) {
      Hash[] leaves = new Hash[size];
      for (int number = 0; number < runs.length; number++) {
        System.arraycopy(
            runs[number].leaves, 0, leaves, number * RECEIPTS_IN_A_RUN, countIn(number));
      }
      known = new ReceiptTree(previousRoot, Arrays.asList(leaves), workers);
      tree = known;
    }
    return known;
  }

  /** Of each, in bytes. */
  public IntStream sizes() {
    return IntStream.range(0, size).map(this::sizeOf);
  }

  public int sizeOf(int index) {
    int[] starts = runOf(index).starts;
    return starts[index % RECEIPTS_IN_A_RUN + 1] - starts[index % RECEIPTS_IN_A_RUN];
  }

  /** Writes one's bytes. */
  public void encode(int index, Encoder out) {
    Run run = runOf(index);
    out.raw(run.bytes, run.starts[index % RECEIPTS_IN_A_RUN], sizeOf(index));
  }

  public Hash idOf(int index) {
    Run run = runOf(index);
    return Hash.read(run.keys, run.keyStarts[index % RECEIPTS_IN_A_RUN]);
  }

  /** Whether it ran to its end, final and within its own bound, and credited no purse more. */
  public boolean isUsual(int index, long creditMax) {
    long largest = runOf(index).largestCredits[index % RECEIPTS_IN_A_RUN];
    return largest >= 0 && largest <= creditMax;
  }

  private static long largestCreditIfUsual(Receipt receipt) {
    if (!receipt.status().isFinal()
        || receipt.refusal() != null
        || receipt.reductions() > receipt.bound()) {
      return -1;
    }
    long largest = 0;
    List<Amount> credits = receipt.movements().credits();
    for (int i = 0; i < credits.size(); i++) {
      largest = Math.max(largest, credits.get(i).tokens());
    }
    return largest;
  }

  /** Shows each one's id and then its {@link Topics}, with its index. */
  public void forEachKey(ObjIntConsumer<Hash> action) {
    for (int number = 0; number < runs.length; number++) {
      runs[number].forEachKey(number * RECEIPTS_IN_A_RUN, action);
    }
  }

  /** In the order in which they are first named. */
  public Set<Hash> programs() {
    Set<Hash> programs = new LinkedHashSet<>();
    for (Run run : runs) {
      programs.addAll(Arrays.asList(run.programs));
    }
    return programs;
  }

  @Override
  public Receipt get(int index) {
    if (receipts != null) {
      return receipts.get(index);
    }
    Run run = runOf(index);
    return Receipt.decode(
        new Decoder(run.bytes, run.starts[index % RECEIPTS_IN_A_RUN], sizeOf(index)));
  }

  @Override
  public int size() {
    return size;
  }

  private static Run[] runsFor(int count) {
    return new Run[Math.ceilDiv(count, RECEIPTS_IN_A_RUN)];
  }

  private Run runOf(int index) {
    return runs[index / RECEIPTS_IN_A_RUN];
  }

  private int countIn(int run) {
    return Math.min(RECEIPTS_IN_A_RUN, size - run * RECEIPTS_IN_A_RUN);
  }

  private Run encodeRun(List<Receipt> all, int number) {
    Run run = new Run(countIn(number));
    Encoder out = new Encoder(USUAL_BYTES_MAX * run.leaves.length);
    Encoder leaf = new Encoder(USUAL_BYTES_MAX);
    List<Hash> topics = new ArrayList<>();
    for (int i = 0; i < run.leaves.length; i++) {
      Receipt receipt = all.get(number * RECEIPTS_IN_A_RUN + i);
      Hash hash = receipt.encode(leaf.reset().u8(ReceiptTree.LEAF_TAG)).digest();
      run.note(i, receipt, hash, leaf.size() - 1, topics);
      leaf.writeTo((bytes, length) -> out.raw(bytes, 1, length - 1));
    }
    out.writeTo((bytes, _) -> run.bytes = bytes);
    return run;
  }
}
