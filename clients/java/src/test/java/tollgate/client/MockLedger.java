package tollgate.client;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.protocol.Amount;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Charge;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Effects;
import tollgate.protocol.Movements;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptTree;
import tollgate.protocol.Supply;
import tollgate.schema.Cuts;
import tollgate.schema.ErrorCode;
import tollgate.schema.History;
import tollgate.schema.Json;
import tollgate.schema.Problem;

/** Cuts of payments to one purse, and the reads by which mock validators serve them. */
final class MockLedger {
  static final Hash PURSE = Hash.ofText("payee");
  static final Subject SUBJECT = Subject.purse(PURSE);

  final List<History.Item> items = new ArrayList<>();
  private final List<CertifiedCheckpoint> checkpoints = new ArrayList<>();
  private final MockNetwork network;

  /** How far the clients' clock is ahead of the validators'. */
  volatile long skewMs;

  volatile int usualLimit = History.ITEMS_MAX;

  /** A page of cuts ends early if they are large. */
  volatile int cutsMax = Cuts.HEIGHTS_MAX;

  /** One cut for each count of payments. */
  MockLedger(MockNetwork network, int... counts) {
    this.network = network;
    Checkpoint last = checkpoint(0, Hash.ZERO, Hash.ZERO, 0);
    checkpoints.add(network.certified(last));
    for (int count : counts) {
      long height = last.height() + 1;
      List<Receipt> receipts = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        receipts.add(payment(height, i));
      }
      ReceiptTree tree = ReceiptTree.of(last.receiptsRoot(), receipts);
      last = checkpoint(height, last.hash(), tree.root(), last.receiptCount() + count);
      checkpoints.add(network.certified(last));
      for (int i = 0; i < count; i++) {
        var proof = new CertifiedReceipt(receipts.get(i), tree.path(i), checkpoints.getLast());
        items.add(new History.Item(height + "." + i, proof));
      }
    }
  }

  /** Makes a validator serve this ledger up to a height, with each page passed through a lie. */
  void serve(MockNetwork.Mock mock, String phase, int height, UnaryOperator<History> lie) {
    mock.routes =
        uri -> {
          String path = uri.getPath();
          if (path.equals("/v1/status")) {
            return Optional.of(status(phase, height, 0));
          }
          if (path.endsWith("latest")) {
            long nowMs = System.currentTimeMillis() - skewMs;
            var latest = network.certify(height, nowMs, Hash.ZERO, Hash.ZERO, network.quorum());
            return Optional.of(latest.encode(new Encoder()).toArray());
          }
          if (path.startsWith("/v1/checkpoints/")) {
            int wanted = Integer.parseInt(path.substring(path.lastIndexOf('/') + 1));
            return Optional.of(checkpoints.get(wanted).encode(new Encoder()).toArray());
          }
          if (path.equals("/v1/cuts")) {
            int from = Integer.parseInt(parameter(uri, "from").orElseThrow());
            int limit = Integer.parseInt(parameter(uri, "limit").orElseThrow());
            int top = Math.min(checkpoints.size(), from + Math.min(limit, cutsMax)) - 1;
            return Optional.of(from)
                .filter(_ -> from <= top)
                .map(_ -> cuts(from, top).encode(new Encoder()).toArray());
          }
          return Optional.of(uri)
              .filter(_ -> path.endsWith("/history"))
              .map(_ -> lie.apply(page(uri, height)).encode(new Encoder()).toArray());
        };
  }

  void serve(MockNetwork.Mock mock, UnaryOperator<History> lie) {
    serve(mock, "ready", checkpoints.size() - 1, lie);
  }

  /** Makes a validator honest, with no height below this one. */
  void serveFrom(MockNetwork.Mock mock, int low) {
    serve(
        mock,
        page -> {
          var kept = page.items().stream().filter(it -> heightOf(it.cursor()) >= low).toList();
          boolean endsBelow = heightOf(page.cursor()) < low;
          return new History(
              kept, endsBelow ? low + ".0" : page.cursor(), page.more() && !endsBelow, low);
        });
    var whole = mock.routes;
    mock.refuseReads(new Problem(ErrorCode.PRUNED, "ask an archive"));
    mock.routes =
        uri ->
            uri.getPath().equals("/v1/status")
                ? Optional.of(status("ready", checkpoints.size() - 1, low))
                : whole.apply(uri).filter(_ -> !startsBelow(uri, low));
  }

  private static boolean startsBelow(URI uri, int low) {
    if (uri.getPath().equals("/v1/cuts")) {
      return Integer.parseInt(parameter(uri, "from").orElseThrow()) < low;
    }
    String cursor = uri.getQuery() == null ? "0.0" : parameter(uri, "cursor").orElse("0.0");
    Leg leg = uri.toString().contains("order=") ? Leg.after(cursor) : Leg.before(cursor);
    Place edge = leg.isForward() ? Place.endOf(low - 1) : new Place(low, 0);
    return !cursor.equals("0.0") && leg.isForward() == leg.isPast(edge, leg.from());
  }

  private static long heightOf(String cursor) {
    return Place.parse(cursor).height();
  }

  private Cuts cuts(int from, int top) {
    List<Checkpoint> chain =
        checkpoints.subList(from - 1, top + 1).stream().map(it -> it.checkpoint()).toList();
    List<List<Receipt>> receipts =
        IntStream.rangeClosed(from, top).mapToObj(this::receiptsAt).toList();
    return new Cuts(receipts, new CertifiedCheckpoint(chain, checkpoints.get(top).votes()));
  }

  private List<Receipt> receiptsAt(int height) {
    return items.stream()
        .map(it -> it.receipt().receipt())
        .filter(it -> it.height() == height)
        .toList();
  }

  private History page(URI uri, int height) {
    boolean isForward = parameter(uri, "order").isPresent();
    String cursor = parameter(uri, "cursor").orElse("").replace("now", String.valueOf(height));
    Leg leg = isForward ? Leg.after(cursor) : Leg.before(cursor);
    List<History.Item> found =
        (isForward ? items : items.reversed())
            .stream()
                .filter(item -> item.receipt().receipt().height() <= height)
                .filter(item -> leg.isPast(Place.parse(item.cursor()), leg.from()))
                .toList();
    int limit = parameter(uri, "limit").map(Integer::parseInt).orElse(usualLimit);
    if (found.size() >= limit) {
      return new History(found.subList(0, limit), found.get(limit - 1).cursor(), true, 0);
    }
    long top = isForward ? Math.max(height, leg.from().height()) : 0;
    return new History(found, isForward ? String.valueOf(top) : "0.0", false, 0);
  }

  private static Optional<String> parameter(URI uri, String name) {
    Matcher found = Pattern.compile("\\b" + name + "=([^&]*)").matcher(uri.getQuery());
    return found.find() ? Optional.of(found.group(1)) : Optional.empty();
  }

  private static byte[] status(String phase, int height, int low) {
    var json = Json.object("networkId", Hash.ZERO, "region", "", "phase", phase, "height", height);
    json.putAll(Map.of("validator", 0, "ready", true, "ageMs", 0, "executedHeight", height));
    json.putAll(Map.of("retainedFromHeight", low, "pending", 0));
    return Json.toBytes(json);
  }

  private static Checkpoint checkpoint(long height, Hash parent, Hash root, long count) {
    return new Checkpoint(
        height,
        parent,
        Hash.ZERO,
        height,
        Hash.ZERO,
        root,
        count,
        Hash.ZERO,
        new Supply(0, 0, 0, 0));
  }

  private static Receipt payment(long height, int index) {
    Hash id = Hash.ofText(height + "." + index);
    Movements moved = new Movements(List.of(), List.of(new Amount(PURSE, 7)), 0);
    return new Receipt(
        id,
        Receipt.Status.EXECUTED,
        height,
        height,
        id,
        0,
        0,
        Charge.NONE,
        moved,
        Effects.NONE,
        null);
  }
}
