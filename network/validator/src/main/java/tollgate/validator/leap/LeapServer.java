package tollgate.validator.leap;

import static tollgate.state.store.RecentChanges.MERGED_BYTES_MAX;
import static tollgate.state.store.RecentChanges.READ_PER_MERGED_BYTE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import tollgate.codec.Bytes;
import tollgate.consensus.Anchor;
import tollgate.crypto.Votes;
import tollgate.host.Loop;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.Checkpoint;
import tollgate.state.store.RecentChanges;
import tollgate.validator.execution.Certified;
import tollgate.validator.execution.Executed;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;

/** Serves leaps. It pins nothing, and reads and hashes no page of the state. */
public final class LeapServer {
  /** An array of half a megabyte is humongous to G1. */
  static final int SLICE_BYTES = 448 << 10;

  /** An anchor is large, so only the newest, the logged and one in so many heights are kept. */
  private static final int HEIGHTS_PER_LANDING = 8;

  private record Landing(Anchor anchor, Votes votes, boolean isLogged) {
    Route routeAlong(List<Checkpoint> chain, int changesBytes) {
      int length = (int) (votes.ballot().number() - chain.getFirst().height()) + 1;
      return new Route(
          anchor, new CertifiedCheckpoint(chain.subList(0, length), votes), changesBytes);
    }
  }

  private final Supplier<Optional<RecentChanges>> changes;
  private final Loop loop;
  private final ServedChanges toPeers;
  private final ServedChanges toGuests;

  /** With no height missing. */
  private final NavigableMap<Long, Checkpoint> checkpoints = new TreeMap<>();

  private final NavigableMap<Long, Landing> landings = new TreeMap<>();

  /** The heights that end an epoch. A route stops just short of one, so its asker runs that cut. */
  private final NavigableSet<Long> endings = new TreeSet<>();

  /** {@code changes} gives those of the ledger that is open. */
  public LeapServer(Loop loop, Supplier<Optional<RecentChanges>> changes) {
    this.loop = loop;
    this.changes = changes;
    this.toPeers = new ServedChanges(loop, MERGED_BYTES_MAX);
    // These merges hold up the bulk worker.
    this.toGuests = new ServedChanges(loop, MERGED_BYTES_MAX / READ_PER_MERGED_BYTE);
  }

  public void tick() {
    toPeers.dropIdle();
    changes.get().ifPresent(this::dropUnreachable);
    toGuests.dropIdle();
  }

  public void onCertified(Certified certified) {
    Checkpoint below = certified.cuts().getFirst().previous();
    Executed last = certified.cuts().getLast();
    if (checkpoints.isEmpty() || checkpoints.lastKey() != below.height()) {
      checkpoints.clear();
      landings.clear();
    }
    long newest = last.ending() == null ? last.height() : last.height() - 1;
    if (last.ending() != null) {
      endings.add(last.height());
    }
    checkpoints.put(below.height(), below);
    certified.cuts().forEach(cut -> checkpoints.put(cut.height(), cut.checkpoint()));
    if (below.height() < newest
        && below.height() / HEIGHTS_PER_LANDING == newest / HEIGHTS_PER_LANDING) {
      landings.computeIfPresent(below.height(), (_, it) -> it.isLogged ? it : null);
    }
    for (Executed cut : certified.cuts()) {
      boolean isLogged = changes.get().filter(it -> it.isLogged(cut.height())).isPresent();
      if (cut.ending() == null && (isLogged || cut.height() == newest)) {
        landings.put(cut.height(), new Landing(cut.anchor(), certified.votes(), isLogged));
      }
    }
    checkpoints.headMap(last.height() - RecentChanges.HEIGHTS_MAX).clear();
    landings.headMap(checkpoints.firstKey()).clear();
    endings.headSet(checkpoints.firstKey()).clear();
  }

  /** What makes the reply, on a worker. */
  public Supplier<Optional<Message>> replyTo(Message.RouteRequest request, boolean isGuest) {
    long after = request.afterHeight();
    ServedChanges served = isGuest ? toGuests : toPeers;
    int bytesWanted = Math.min(request.bytesWanted(), served.mergedBytesMax);
    RecentChanges recent = changes.get().orElse(null);
    List<Landing> tries = recent == null ? List.of() : landingsToTry(after, bytesWanted, recent);
    if (recent == null || tries.isEmpty()) {
      return () -> Optional.of(new Message.RouteReply(after, Bytes.EMPTY));
    }
    long certified = tries.getFirst().votes.ballot().number();
    List<Checkpoint> chain = List.copyOf(checkpoints.subMap(after, true, certified, true).values());
    long givenUpMicros = loop.nowMicros() + LeapFetch.ROUTE_MICROS_MAX;
    return () -> {
      for (Landing landing : tries) {
        // A merge that no one waits for would only make the next asker's late too.
        if (loop.nowMicros() > givenUpMicros) {
          break;
        }
        int bytesMax = landing.equals(tries.getLast()) ? served.mergedBytesMax : bytesWanted;
        byte[] all = served.between(after, landing.anchor.height(), recent, bytesMax).orElse(null);
        if (all != null) {
          Route route = landing.routeAlong(chain, all.length);
          return Optional.of(new Message.RouteReply(after, Bytes.wrap(route.toBytes())));
        }
      }
      return Optional.of(new Message.RouteReply(after, Bytes.EMPTY));
    };
  }

  /** Answers a peer, at once if the changes are still kept from its route. */
  public void serve(Peers peers, int peer, Message.ChangesRequest request) {
    Supplier<Optional<byte[]>> kept = () -> toPeers.kept(request.afterHeight(), request.toHeight());
    if (kept.get().isPresent()) {
      peers.serveMerged(peer, () -> Optional.of(sliceOf(kept.get(), request)));
    } else {
      peers.serveMerge(peer, replyTo(request, /* isGuest= */ false));
    }
  }

  /** What makes the reply, on a worker. */
  public Supplier<Optional<Message>> replyTo(Message.ChangesRequest request, boolean isGuest) {
    // What is not certified may be a drift, and would be taken for a lie.
    Optional<RecentChanges> recent =
        changes.get().filter(_ -> checkpoints.containsKey(request.toHeight()));
    ServedChanges served = isGuest ? toGuests : toPeers;
    return () ->
        Optional.of(
            sliceOf(
                recent.flatMap(
                    it ->
                        served.between(
                            request.afterHeight(), request.toHeight(), it, served.mergedBytesMax)),
                request));
  }

  private void dropUnreachable(RecentChanges recent) {
    landings.headMap(recent.oldestInMemory()).values().removeIf(it -> !it.isLogged);
  }

  private static Message sliceOf(Optional<byte[]> merged, Message.ChangesRequest request) {
    byte[] all = merged.orElse(new byte[0]);
    int from = Math.min(request.offset(), all.length);
    int to = Math.min(all.length, from + SLICE_BYTES);
    return new Message.ChangesSlice(request, Bytes.wrap(Arrays.copyOfRange(all, from, to)));
  }

  /**
   * Only a merge shows whether a long way is small enough, so the furthest come first. The last is
   * within the wanted size even unmerged, or else is the nearest that there is.
   */
  private List<Landing> landingsToTry(long after, int bytesWanted, RecentChanges recent) {
    if (!checkpoints.containsKey(after)) {
      return List.of();
    }
    long readBytesMax = (long) READ_PER_MERGED_BYTE * bytesWanted;
    NavigableMap<Long, Long> sizes = new TreeMap<>();
    long end = Objects.requireNonNullElse(endings.higher(after), Long.MAX_VALUE);
    for (Landing next : landings.subMap(after, false, end, false).values()) {
      OptionalLong bytes = recent.sizeBytes(after, next.anchor.height());
      if (!sizes.isEmpty() && next.isLogged && bytes.orElse(0) > readBytesMax) {
        break;
      }
      bytes.ifPresent(size -> sizes.put(next.anchor.height(), size));
    }
    List<Landing> tries = new ArrayList<>();
    for (var next : sizes.reversed().entrySet()) {
      if (next.getValue() <= bytesWanted || next.getKey().equals(sizes.firstKey())) {
        tries.add(landings.get(next.getKey()));
        break;
      }
      if (next.getValue() <= readBytesMax) {
        tries.add(landings.get(next.getKey()));
        readBytesMax = next.getValue() * 3 / 4;
      }
    }
    return tries;
  }
}
