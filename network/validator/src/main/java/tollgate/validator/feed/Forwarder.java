package tollgate.validator.feed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.host.Loop;
import tollgate.validator.answer.Unavailable;
import tollgate.validator.door.Admission;
import tollgate.validator.door.Lane;

/**
 * Sends what a follower's door has admitted to a source, and to others until it is judged. Its
 * sender is answered once a source has taken it, or two have not.
 */
public final class Forwarder {
  /** About three times the usual wait for a receipt. It doubles with each try. */
  static final long RESEND_MICROS = 1_500_000;

  private static final int DOUBLINGS_MAX = 3;
  private static final int REFUSALS_MAX = 2;
  private static final int BATCHES_MAX = 8;
  private static final int BATCH_DEPLOYMENTS_MAX = 256;
  private static final int BATCH_BYTES = 200 << 10;

  /** After this long, the preferred source is tried first again. */
  private static final long GRUDGE_MICROS = 30_000_000;

  private static final Unavailable NO_SOURCE =
      new Unavailable(Unavailable.Reason.STALE, "this follower reaches no source; try another");

  /** Also what ends a circle of followers that are each other's sources. */
  private static final Unavailable UNDER_WAY =
      new Unavailable(Unavailable.Reason.BUSY, "this follower is forwarding it; send it again");

  private static final class Parcel {
    final Hash id;
    final byte[] bytes;
    @Nullable Consumer<Admission> answer;
    int sends;
    long sentMicros;

    Parcel(Hash id, byte[] bytes, Consumer<Admission> answer) {
      this.id = id;
      this.bytes = bytes;
      this.answer = answer;
    }
  }

  private final Loop loop;
  private final Following.Upstream upstream;
  private final Supplier<List<Integer>> sources;
  private final Lane lane;
  private final Map<Hash, Parcel> parcels = new HashMap<>();
  private final Queue<Parcel> unsent = new ArrayDeque<>();

  /** The sources that have lately refused or lost a deployment, the latest last. */
  private final SequencedMap<Integer, Long> grudges = new LinkedHashMap<>();

  private int batches;
  private boolean isDue;

  public Forwarder(
      Loop loop, Following.Upstream upstream, Supplier<List<Integer>> sources, Lane lane) {
    this.loop = loop;
    this.upstream = upstream;
    this.sources = sources;
    this.lane = lane;
  }

  /** What the door should answer to, in the place of a deployment's sender. */
  public Consumer<Admission> before(Consumer<Admission> answer, byte[] deployment) {
    return admission -> {
      if (!(admission instanceof Admission.Admitted admitted) || !lane.isPending(admitted.id())) {
        answer.accept(admission);
        return;
      }
      Parcel earlier = parcels.get(admitted.id());
      if (earlier == null || admitted.isNew() || isOverdue(earlier)) {
        Parcel parcel = new Parcel(admitted.id(), deployment, answer);
        if (earlier != null && !admitted.isNew()) {
          // A source has taken it before, so a refusal now must not withdraw it.
          tell(parcel, admission);
        }
        parcels.put(parcel.id, parcel);
        queue(parcel);
      } else {
        answer.accept(earlier.answer == null ? admission : new Admission.NotAdmitted(UNDER_WAY));
      }
    };
  }

  private boolean isOverdue(Parcel parcel) {
    return parcel.answer == null && loop.nowMicros() - parcel.sentMicros >= RESEND_MICROS;
  }

  private void queue(Parcel parcel) {
    parcel.sentMicros = loop.nowMicros();
    unsent.add(parcel);
    if (!isDue) {
      isDue = true;
      loop.after(0, this::send);
    }
  }

  private void send() {
    isDue = false;
    while (batches < BATCHES_MAX && !unsent.isEmpty()) {
      List<Parcel> batch = takeBatch();
      lane.dropJudged(batch.stream().map(parcel -> parcel.id).toList());
      Optional<Integer> source = choose();
      if (source.isEmpty()) {
        batch.forEach(parcel -> onRefused(parcel, NO_SOURCE));
      } else {
        batches++;
        upstream.forward(
            source.get(),
            batch.stream().map(parcel -> parcel.bytes).toList(),
            refusals -> onAnswered(source.get(), batch, refusals));
      }
    }
  }

  private List<Parcel> takeBatch() {
    List<Parcel> batch = new ArrayList<>();
    for (long bytes = 0; !unsent.isEmpty() && batch.size() < BATCH_DEPLOYMENTS_MAX; ) {
      bytes += unsent.element().bytes.length;
      if (bytes > BATCH_BYTES && !batch.isEmpty()) {
        break;
      }
      unsent.element().sends++;
      batch.add(unsent.remove());
    }
    return batch;
  }

  private Optional<Integer> choose() {
    grudges.values().removeIf(sinceMicros -> loop.nowMicros() - sinceMicros > GRUDGE_MICROS);
    List<Integer> usable = sources.get();
    return usable.stream()
        .filter(source -> !grudges.containsKey(source))
        .findFirst()
        .or(() -> grudges.keySet().stream().filter(usable::contains).findFirst());
  }

  private void onAnswered(int source, List<Parcel> batch, List<Optional<Unavailable>> refusals) {
    batches--;
    if (refusals.stream().allMatch(Optional::isPresent)) {
      grudges.putLast(source, loop.nowMicros());
    }
    for (int i = 0; i < batch.size(); i++) {
      Parcel parcel = batch.get(i);
      refusals.get(i).ifPresentOrElse(why -> onRefused(parcel, why), () -> onTaken(parcel, source));
    }
    send();
  }

  private void onTaken(Parcel parcel, int source) {
    tell(parcel, new Admission.Admitted(parcel.id, lane.isPending(parcel.id)));
    sendAgainLater(parcel, () -> grudges.putLast(source, loop.nowMicros()));
  }

  private void onRefused(Parcel parcel, Unavailable why) {
    if (parcel.answer == null) {
      sendAgainLater(parcel, () -> {});
    } else if (parcel.sends < REFUSALS_MAX) {
      queue(parcel);
    } else {
      tell(parcel, new Admission.NotAdmitted(why));
      if (parcels.remove(parcel.id, parcel)) {
        lane.withdraw(parcel.id, why);
      }
    }
  }

  private void sendAgainLater(Parcel parcel, Runnable beforeSending) {
    loop.after(
        RESEND_MICROS << Math.min(parcel.sends - 1, DOUBLINGS_MAX),
        () -> {
          if (lane.isPending(parcel.id) && parcel.equals(parcels.get(parcel.id))) {
            beforeSending.run();
            queue(parcel);
          } else {
            parcels.remove(parcel.id, parcel);
          }
        });
  }

  private static void tell(Parcel parcel, Admission admission) {
    Consumer<Admission> answer = parcel.answer;
    parcel.answer = null;
    if (answer != null) {
      answer.accept(admission);
    }
  }
}
