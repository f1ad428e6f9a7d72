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
  private static final long LATE_MS_MAX = 1_000;

  private record Door(Endpoint endpoint, Semaphore freeConnections) {}

  /** Sends every {@code hoses}th deployment of the flood, from number {@code first} on. */
  void run(int first, int hoses, long startMs) throws InterruptedException {
    Timeline timeline = new Timeline(startMs);
    SplittableRandom random = new SplittableRandom(startMs + first);
    int connections = Math.ceilDiv(plan.connections(), hoses * targets.size());
    try (Transport transport = new Transport("flood")) {
      List<Door> doors =
          targets.stream()
              .map(
                  uri -> new Door(transport.endpoint(uri, connections), new Semaphore(connections)))
              .toList();
      long count = (long) plan.pace().rate() * plan.pace().seconds();
      for (long i = first; i < count; i += hoses) {
        long atMs = i * 1000 / plan.pace().rate();
        timeline.sleepUntil(atMs);
        Door door = doors.get(random.nextInt(doors.size()));
        if (timeline.nowMs() > atMs + LATE_MS_MAX) {
          tally.skipped();
        } else if (door.freeConnections().tryAcquire()) {
          send(plan.abuses().get(random.nextInt(plan.abuses().size())), door, startMs + atMs);
        } else {
          tally.heldBack();
        }
      }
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
        .fetch(Call.post("/v1/deployments", forgery.bytes().array()), plan.patienceMs())
        .whenComplete(
            (response, _) -> {
              tally.sent(abuse, id, bytes, wordFor(response));
              door.freeConnections().release();
            });
  }

  private static String wordFor(@Nullable Response response) {
    if (response == null) {
      return "no-answer";
    }
    return response.isOk() ? Tally.ADMITTED : ApiException.problemOf(response).reason();
  }
}
