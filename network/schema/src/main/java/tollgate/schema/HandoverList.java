package tollgate.schema;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.MalformedException;
import tollgate.protocol.AbridgedLineup;
import tollgate.protocol.AbridgedLineup.Run;
import tollgate.protocol.Handover;
import tollgate.protocol.Lineup;

/**
 * Handovers as JSON. Once a list is too long for release 0.4.0 to read, each further one is
 * <i>abridged</i>: its lineup leaves out the seats that the one before has, and runs say where they
 * go.
 */
public final class HandoverList {
  /** The rest of a file is left to recoveries, and to the other fields. */
  private static final int CHANGES_BYTES_MAX = 56 << 20;

  private static final int RECOVERIES_BYTES_MAX = 62 << 20;

  /** Every process keeps each epoch's committee, at about 70 bytes a seat. */
  private static final int CHANGES_SEATS_MAX = 1_200_000;

  private static final int RECOVERIES_SEATS_MAX = 1_300_000;

  /** A handover's checkpoint, certificate and JSON take less than this, beside lineup and runs. */
  private static final int HANDOVER_BYTES = 1 << 10;

  private static final int RUN_BYTES = 32;
  private static final String WHOLE = "proof";
  private static final String ABRIDGED = "abridgedProof";
  private static final String RUNS = "keptSeats";

  /** A lineup as it is written, and about how much that takes. */
  private record Entry(Lineup listed, List<Run> runs, long bytes) {
    static Entry of(Lineup listed, List<Run> runs) {
      long lineupBytes = listed.encode(new Encoder()).size() * 4L / 3;
      return new Entry(listed, runs, lineupBytes + (long) RUN_BYTES * runs.size());
    }
  }

  private HandoverList() {}

  public static List<Handover> fromJson(JsonValue list) {
    List<Handover> all = new ArrayList<>();
    for (JsonValue entry : list.list(each -> each)) {
      boolean isWhole = all.isEmpty() || entry.find(ABRIDGED).isEmpty();
      Handover read =
          Decoder.whole(entry.get(isWhole ? WHOLE : ABRIDGED).base64(), Handover::decode);
      all.add(
          isWhole
              ? read
              : with(read, restored(read.next(), entry.get(RUNS), all.getLast().next())));
    }
    return all;
  }

  /** Only the proofs and runs are ever read back. */
  public static Object toJson(List<Handover> handovers) {
    List<Entry> entries = entriesOf(handovers.stream().map(Handover::next).toList());
    List<Map<String, @Nullable Object>> json = new ArrayList<>();
    for (int i = 0; i < handovers.size(); i++) {
      Handover written = with(handovers.get(i), entries.get(i).listed());
      List<Run> runs = entries.get(i).runs();
      json.add(
          Json.object(
              "epoch",
              written.next().epoch(),
              "afterHeight",
              written.last().height(),
              "isRecovery",
              written.next().isRecovery(),
              runs.isEmpty() ? WHOLE : ABRIDGED,
              Base64.getEncoder().encodeToString(written.encode(new Encoder()).toArray()),
              RUNS,
              runs.isEmpty()
                  ? null
                  : runs.stream().map(it -> List.of(it.at(), it.from(), it.count())).toList()));
    }
    return json;
  }

  /** Throws {@link MalformedException} if the last of these lineups is one too many. */
  static void checkRoomFor(List<Lineup> lineups) {
    boolean isRecovery = lineups.getLast().isRecovery();
    int bytesMax = isRecovery ? RECOVERIES_BYTES_MAX : CHANGES_BYTES_MAX;
    int seatsMax = isRecovery ? RECOVERIES_SEATS_MAX : CHANGES_SEATS_MAX;
    if (lineups.stream().mapToLong(it -> it.seats().size()).sum() > seatsMax
        || entriesOf(lineups).stream().mapToLong(it -> HANDOVER_BYTES + it.bytes()).sum()
            > bytesMax) {
      throw new MalformedException(
          "with this change, the handovers would pass their limit of %d MiB or %d seats"
              .formatted(bytesMax >> 20, seatsMax));
    }
  }

  private static List<Entry> entriesOf(List<Lineup> lineups) {
    List<Entry> entries = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < lineups.size(); i++) {
      Lineup lineup = lineups.get(i);
      entries.add(
          bytes > TextFile.BYTES_MAX
              ? abridged(lineup, lineups.get(i - 1))
              : Entry.of(lineup, List.of()));
      bytes += entries.getLast().bytes();
    }
    return entries;
  }

  private static Entry abridged(Lineup lineup, Lineup before) {
    AbridgedLineup abridged = AbridgedLineup.of(lineup, before.seats());
    return Entry.of(abridged.listed(), abridged.runs());
  }

  private static Lineup restored(Lineup listed, JsonValue runs, Lineup before) {
    List<List<Long>> triples = runs.list(each -> each.list(JsonValue::nat));
    try {
      return new AbridgedLineup(listed, triples.stream().map(HandoverList::runOf).toList())
          .restored(before.seats());
    } catch (IndexOutOfBoundsException | ArithmeticException | MalformedException _) {
      throw runs.complaint("does not fit the handover before");
    }
  }

  private static Run runOf(List<Long> triple) {
    return new Run(
        Math.toIntExact(triple.get(0)),
        Math.toIntExact(triple.get(1)),
        Math.toIntExact(triple.get(2)));
  }

  private static Handover with(Handover handover, Lineup next) {
    return new Handover(next, handover.cutHash(), handover.last(), handover.votes());
  }
}
