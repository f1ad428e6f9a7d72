package tollgate.protocol;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.crypto.Committee;

/**
 * A lineup without the seats that the one before has.
 *
 * @param runs where those go among the listed ones, in order
 */
public record AbridgedLineup(Lineup listed, List<Run> runs) {
  /** So many seats of the lineup before, from an index, go in at another. */
  public record Run(int at, int from, int count) {
    private static Run decode(Decoder in) {
      int max = Committee.SIZE_MAX;
      return new Run(in.natUpTo(max), in.natUpTo(max), in.natUpTo(max));
    }

    private void encode(Encoder out) {
      out.nat(at).nat(from).nat(count);
    }
  }

  /** The first seat is always listed, since a lineup cannot be empty. */
  public static AbridgedLineup of(Lineup lineup, List<Lineup.Seat> before) {
    Map<Lineup.Seat, Integer> indexes = new HashMap<>();
    for (int i = 0; i < before.size(); i++) {
      indexes.put(before.get(i), i);
    }
    List<Lineup.Seat> listed = new ArrayList<>();
    List<Run> runs = new ArrayList<>();
    for (int at = 0; at < lineup.seats().size(); at++) {
      Integer from = at == 0 ? null : indexes.get(lineup.seats().get(at));
      Run last = runs.isEmpty() ? null : runs.getLast();
      if (from == null) {
        listed.add(lineup.seats().get(at));
      } else if (last != null && last.at + last.count == at && last.from + last.count == from) {
        runs.set(runs.size() - 1, new Run(last.at, last.from, last.count + 1));
      } else {
        runs.add(new Run(at, from, 1));
      }
    }
    return new AbridgedLineup(new Lineup(lineup.epoch(), listed, lineup.survivors()), runs);
  }

  /** Throws {@link tollgate.codec.MalformedException} if the runs do not fit. */
  public Lineup restored(List<Lineup.Seat> before) {
    List<Lineup.Seat> seats = new ArrayList<>(listed.seats());
    for (Run run : runs) {
      Require.that(
          run.at <= seats.size()
              && run.count <= before.size() - run.from
              && run.count <= Committee.SIZE_MAX - seats.size(),
          "a run of kept seats does not fit the lineup before");
      seats.addAll(run.at, before.subList(run.from, run.from + run.count));
    }
    return new Lineup(listed.epoch(), seats, listed.survivors());
  }

  static AbridgedLineup decode(Decoder in) {
    return new AbridgedLineup(Lineup.decode(in), in.list(Committee.SIZE_MAX, Run::decode));
  }

  Encoder encode(Encoder out) {
    return listed.encode(out).list(runs, Run::encode);
  }
}
