package tollgate.load.flood;

import java.net.URI;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import tollgate.client.ApiException;
import tollgate.client.http.Call;
import tollgate.client.http.Endpoint;
import tollgate.client.http.Response;
import tollgate.client.http.Transport;
import tollgate.codec.Hash;
import tollgate.load.drive.Timeline;

/**
 * One thread's part of a flood, with its own connections. It never retries and awaits no receipt.
 */
record Hose(FloodPlan plan, List<URI> targets, Forger forger, Tally tally) {
  static final String PATH = "/v1/deployments";

  private static final long LATE_MS_MAX = 1_000;
  private static final int OVERFLOWING_MAX = 1_000;

  private record Door(Endpoint endpoint, Semaphore freeConnections, Overflow overflow) {}

  /** Sends every {@code hoses}th deployment of the flood, from number {@code first} on. */
  void run(int first, int hoses, long startMs) throws InterruptedException {
    Timeline timeline = new Timeline(startMs);
    SplittableRandom random = new SplittableRandom(startMs + first);
    int connections = Math.ceilDiv(plan.connections(), hoses * targets.size());
    Semaphore freeToOverflow = new Semaphore(OVERFLOWING_MAX);
    try (Transport transport = new Transport("flood")) {
      List<Door> doors =
          targets.stream()
              .map(
                  uri ->
                      new Door(
                          transport.endpoint(uri, connections),
                          new Semaphore(connections),
                          new Overflow(uri)))
              .toList();
      long count = (long) plan.pace().rate() * plan.pace().seconds();
      for (long i = first; i < count; i += hoses) {
        long atMs = i * 1000 / plan.pace().rate();
        timeline.sleepUntil(atMs);
        Door door = doors.get(random.nextInt(doors.size()));
        Abuse abuse = plan.abuses().get(random.nextInt(plan.abuses().size()));
        if (timeline.nowMs() > atMs + LATE_MS_MAX) {
          tally.skipped();
        } else if (door.freeConnections().tryAcquire()) {
          send(abuse, door, startMs + atMs);
        } else if (freeToOverflow.tryAcquire()) {
          overflow(abuse, door, startMs + atMs, freeToOverflow);
        } else {
          tally.heldBack();
        }
      }
      freeToOverflow.acquire(OVERFLOWING_MAX);
      for (Door door : doors) {
        door.freeConnections().acquire(connections);
      }
    }
  }

  private void send(Abuse abuse, Door door, long nowMs) {
    Forger.Forgery forgery = forger.forge(abuse, nowMs);
    Hash id = forgery.id();
    int bytes = forgery.bytes().length();
    door.endpoint()
        .fetch(Call.post(PATH, forgery.bytes().array()), plan.patienceMs())
        .whenComplete(
            (response, _) -> {
              tally.sent(abuse, id, bytes, wordFor(response));
              door.freeConnections().release();
            });
  }

  private void overflow(Abuse abuse, Door door, long nowMs, Semaphore taken) {
    Forger.Forgery forgery = forger.forge(abuse, nowMs);
    Thread.startVirtualThread(
        () -> {
          try {
            door.overflow()
                .send(forgery.bytes())
                .ifPresentOrElse(
                    answer -> tally.sent(abuse, forgery.id(), forgery.bytes().length(), answer),
                    tally::heldBack);
          } finally {
            taken.release();
          }
        });
  }

  private static String wordFor(@Nullable Response response) {
    if (response == null) {
      return Tally.UNANSWERED;
    }
    return response.isOk() ? Tally.ADMITTED : ApiException.problemOf(response).reason();
  }
}
