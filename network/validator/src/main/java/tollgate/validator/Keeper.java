package tollgate.validator;

import static java.lang.System.Logger.Level.DEBUG;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Certificate;
import tollgate.host.Host;
import tollgate.host.Loop;
import tollgate.protocol.Checkpoint;
import tollgate.validator.execution.Certified;
import tollgate.validator.execution.Executed;
import tollgate.validator.history.Backfill;
import tollgate.validator.history.CutRecord;
import tollgate.validator.history.History;
import tollgate.validator.history.HistoryServer;
import tollgate.validator.history.OldCertificates;
import tollgate.validator.leap.LeapServer;
import tollgate.validator.metrics.Metrics;
import tollgate.validator.peers.Guest;
import tollgate.validator.peers.Message;
import tollgate.validator.peers.Peers;
import tollgate.validator.snapshot.Pin;
import tollgate.validator.snapshot.SavedSnapshots;
import tollgate.validator.snapshot.SnapshotWriter;
import tollgate.validator.snapshot.Snapshots;

/** The past: puts certified results on the disk, and trades them with peers. */
final class Keeper {
  private static final System.Logger LOG = System.getLogger(Keeper.class.getName());

  final History history;
  final Backfill backfill;
  final Snapshots snapshots;
  final SnapshotWriter writer;
  final LeapServer leaps;
  OldCertificates oldCertificates;
  private final Loop loop;
  private final Consumer<Certificate> onOldCertificate;
  private HistoryServer server;
  private Peers peers;

  Keeper(
      Host host,
      Peers peers,
      Settings settings,
      Metrics metrics,
      Consumer<Certificate> onOldCertificate,
      Consumer<Runnable> syncCuts,
      BooleanSupplier isServing,
      Runnable onSaved,
      LeapServer leaps) {
    this.leaps = leaps;
    this.loop = host.loop();
    this.onOldCertificate = onOldCertificate;
    history = new History(host, settings.retention());
    backfill = new Backfill(host, history, peers, metrics);
    var saved = new SavedSnapshots(host, settings.rulebook(), settings.state());
    snapshots = new Snapshots(host, peers, saved);
    writer =
        new SnapshotWriter(
            host.loop(),
            snapshots,
            next -> syncCuts.accept(() -> syncHistoryAheadOf(next)),
            onSaved,
            () -> !isServing.getAsBoolean());
    moveTo(peers);
  }

  /** Trades with those of a later epoch from now on. */
  void moveTo(Peers others) {
    peers = others;
    history.trust(others.committee());
    history.ration().shareAmong(others.census().size());
    backfill.moveTo(others);
    snapshots.moveTo(others);
    server = new HistoryServer(history, others, backfill::lackAt, backfill::hops);
    oldCertificates = new OldCertificates(loop, history, others, onOldCertificate);
  }

  /** The bulk worker keeps its order and halts at a failure, so what follows need not wait. */
  private void syncHistoryAheadOf(Runnable next) {
    history.sync(() -> {});
    next.run();
  }

  /** What is left of a phase once history is considered, which must reach a height. */
  Phase qualify(Phase phase, long neededHeight) {
    if (history.span().high() < neededHeight || history.hasLostItsTop()) {
      return Phase.CATCHING_UP;
    }
    if (backfill.isDone()) {
      return phase;
    }
    return phase == Phase.READY ? Phase.FILLING : Phase.CATCHING_UP;
  }

  void keep(Certified certified, Map<Hash, Bytes> programs) {
    List<CutRecord> records = new ArrayList<>();
    Checkpoint below = certified.cuts().getFirst().previous();
    if (below.height() == 0) {
      records.add(new CutRecord(below, below, List.of(), null));
    }
    for (int i = 0; i < certified.cuts().size(); i++) {
      records.add(certified.recordOf(i));
      Executed cut = certified.cuts().get(i);
      Pin pin = cut.pinned();
      if (pin == null || i < certified.firstProvable()) {
        cut.release();
        continue;
      }
      writer.write(pin, cut.anchor(), certified.proofOf(i));
    }
    history.extend(records, programs);
    leaps.onCertified(certified);
  }

  /** Those on a shorter branch can see the fork only by our certificate of a height of theirs. */
  void onFrameAfterFork(int peer, byte[] frame) {
    boolean isOurs = frame.length > 0 && Byte.toUnsignedInt(frame[0]) >= Message.FIRST_KIND;
    if (isOurs && decode(peer, frame) instanceof Message.CertificateRequest request) {
      server.onRequest(peer, request);
    }
  }

  /** Answers anyone's request for offers, a snapshot or history. Throws at any other frame. */
  void onGuestsFrame(Guest guest, byte[] frame, Consumer<Optional<byte[]>> reply) {
    peers.serveGuest(
        guest,
        switch (Decoder.whole(frame, Message::decode)) {
          case Message.Offers _ -> {
            Message ours = snapshots.offersToGuests();
            yield () -> Optional.of(ours);
          }
          case Message.PieceRequest request -> snapshots.replyToGuest(request);
          case Message.HistoryRequest request -> server.replyTo(request);
          case Message.CertificateRequest request -> server.replyTo(request);
          case Message.RouteRequest request -> leaps.replyTo(request, /* isGuest= */ true);
          case Message.ChangesRequest request -> leaps.replyTo(request, /* isGuest= */ true);
          default -> throw new MalformedException("that frame is no request");
        },
        reply);
  }

  private static @Nullable Message decode(int peer, byte[] frame) {
    try {
      return Decoder.whole(frame, Message::decode);
    } catch (MalformedException e) {
      LOG.log(DEBUG, () -> "validator " + peer + " sent a malformed frame: " + e.getMessage());
      return null;
    }
  }

  void onFrame(int peer, byte[] frame, Epoch epoch) {
    switch (decode(peer, frame)) {
      case null -> {}
      case Message.Offers offers -> snapshots.onOffers(peer, offers);
      case Message.PieceRequest request -> snapshots.onRequest(peer, request);
      case Message.Piece piece -> epoch.recovery.onPiece(peer, piece);
      case Message.RouteRequest request ->
          peers.serveMerge(peer, leaps.replyTo(request, /* isGuest= */ false));
      case Message.RouteReply reply -> epoch.leaper.onRoute(peer, reply);
      case Message.ChangesRequest request -> leaps.serve(peers, peer, request);
      case Message.ChangesSlice slice -> epoch.leaper.onSlice(peer, slice);
      case Message.Trailing _ -> epoch.spares.onTrailing(peer);
      case Message.Straggling word -> epoch.stragglers.onWord(peer, word);
      case Message.HistoryRequest request -> server.onRequest(peer, request);
      case Message.HistorySlice slice -> backfill.onSlice(peer, slice);
      case Message.CertificateRequest request -> server.onRequest(peer, request);
      case Message.CertificateReply reply -> {
        epoch.forkWatch.onClaim(peer, reply.votes());
        oldCertificates.onReply(peer, reply);
      }
    }
  }
}
