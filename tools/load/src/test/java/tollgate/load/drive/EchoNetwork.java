package tollgate.load.drive;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Committee;
import tollgate.crypto.SigningKey;
import tollgate.crypto.ValidatorKey;
import tollgate.crypto.Votes;
import tollgate.protocol.Amount;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Charge;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Deployment;
import tollgate.protocol.Effects;
import tollgate.protocol.Handover;
import tollgate.protocol.Movements;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptTree;
import tollgate.protocol.Supply;
import tollgate.schema.Answer;
import tollgate.schema.Batch;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;

/**
 * Four validators that check and run nothing, and so take any rate. They certify a made-up receipt
 * for each deployment, with real paths and signatures, at a real network's pace. It shows how much
 * the generator can send: see journal/measuring-by-stage.md.
 */
final class EchoNetwork implements AutoCloseable {
  private static final long CUT_EVERY_MS = 50;
  private static final long WAIT_MS = 400;

  private record Request(List<Receipt> receipts, CompletableFuture<List<Answer>> answers) {}

  final NetworkFile file;
  private final Committee committee;
  private final List<ValidatorKey> keys = new ArrayList<>();
  private final List<HttpServer> servers = new ArrayList<>();
  private final BlockingQueue<Request> waiting = new LinkedBlockingQueue<>();
  private final ScheduledExecutorService cutter = Executors.newSingleThreadScheduledExecutor();
  private volatile CertifiedCheckpoint latest;
  private long height;

  /** Writes the network file to the given path, and serves until it is killed. */
  public static void main(String[] args) throws IOException {
    Files.writeString(Path.of(args[0]), new EchoNetwork(2_000_000).file.toText());
  }

  EchoNetwork(int purses) throws IOException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    List<NetworkFile.Seat> seats = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      HttpServer server =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 4096);
      server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      server.createContext("/v1/batches", this::submit);
      server.createContext("/", this::read);
      servers.add(server);
      keys.add(new ValidatorKey(new SigningKey(Hash.ofText("echo " + i).toBytes())));
      URI api = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      seats.add(
          new NetworkFile.Seat(
              keys.getLast().toMember("region " + i), "127.0.0.1:" + (1 + i), api));
    }
    file =
        new NetworkFile(
            Hash.ofText("echo"), 0, new NetworkFile.Funding(purses, Optional.empty()), seats);
    committee = file.newCommittee();
    cut();
    var _ = cutter.scheduleAtFixedRate(this::cut, 0, CUT_EVERY_MS, TimeUnit.MILLISECONDS);
    servers.forEach(HttpServer::start);
  }

  @Override
  public void close() {
    cutter.shutdownNow();
    servers.forEach(server -> server.stop(0));
  }

  private void submit(HttpExchange exchange) throws IOException {
    try (exchange) {
      List<Receipt> receipts =
          Batch.decodeRequest(exchange.getRequestBody().readAllBytes()).stream()
              .map(bytes -> receiptFor(Deployment.read(bytes).orThrow()))
              .toList();
      Request request = new Request(receipts, new CompletableFuture<>());
      waiting.add(request);
      exchange.sendResponseHeaders(200, 0);
      var pending = IntStream.range(0, receipts.size()).<Answer>mapToObj(Answer.Pending::new);
      exchange.getResponseBody().write(Batch.encodeFrame(pending.toList()));
      exchange.getResponseBody().flush();
      var later = CompletableFuture.delayedExecutor(WAIT_MS, TimeUnit.MILLISECONDS);
      exchange
          .getResponseBody()
          .write(request.answers().thenApplyAsync(Batch::encodeFrame, later).join());
    }
  }

  private static Receipt receiptFor(Deployment it) {
    List<Amount> moved =
        it.intent().purses().stream().map(purse -> new Amount(purse.address(), 100)).toList();
    return new Receipt(
        it.id(),
        Receipt.Status.EXECUTED,
        1,
        it.window().fromMs(),
        it.programHash(),
        5,
        3,
        Charge.NONE,
        new Movements(moved, moved, 3),
        Effects.NONE,
        null);
  }

  private void cut() {
    List<Request> requests = new ArrayList<>();
    waiting.drainTo(requests);
    ReceiptTree tree =
        ReceiptTree.of(Hash.ZERO, requests.stream().flatMap(it -> it.receipts().stream()).toList());
    latest = certify(tree.root());
    int leaf = 0;
    for (Request request : requests) {
      List<Answer> answers = new ArrayList<>();
      for (Receipt receipt : request.receipts()) {
        answers.add(
            new Answer.Certified(
                answers.size(), new CertifiedReceipt(receipt, tree.path(leaf++), latest)));
      }
      request.answers().complete(answers);
    }
  }

  private CertifiedCheckpoint certify(Hash root) {
    Hash none = Hash.ZERO;
    long nowMs = System.currentTimeMillis();
    Checkpoint checkpoint =
        new Checkpoint(++height, none, none, nowMs, none, root, 1, none, new Supply(0, 0, 0, 0));
    Hash statement = checkpoint.ballot().statement(committee.domain());
    List<Bytes> votes = keys.stream().map(key -> key.vote(statement)).toList();
    BitSet all = new BitSet();
    all.set(0, keys.size());
    return new CertifiedCheckpoint(
        List.of(checkpoint),
        new Votes(checkpoint.ballot(), all, committee.scheme().add(votes).orElseThrow()));
  }

  private void read(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      byte[] body =
          switch (exchange.getRequestURI().getPath()) {
            case "/v1/status" -> status();
            case "/v1/ready" -> new byte[0];
            case "/v1/handovers" -> Handover.toBytes(List.of());
            case "/v1/checkpoints/latest" -> latest.encode(new Encoder()).toArray();
            default -> null;
          };
      Problem unknown = new Problem(ErrorCode.UNKNOWN, "it keeps no state");
      exchange.sendResponseHeaders(body == null ? unknown.code().httpStatus() : 200, 0);
      exchange.getResponseBody().write(body == null ? Json.toBytes(unknown.toJson()) : body);
    }
  }

  private byte[] status() {
    return Json.toBytes(
        Json.object(
            "networkId",
            file.networkId(),
            "validator",
            0,
            "region",
            "",
            "phase",
            "ready",
            "ready",
            true,
            "height",
            1,
            "ageMs",
            0,
            "executedHeight",
            1,
            "retainedFromHeight",
            1,
            "pending",
            0));
  }
}
