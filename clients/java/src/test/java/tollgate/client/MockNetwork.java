package tollgate.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.IntStream;
import tollgate.codec.Bytes;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Ballot;
import tollgate.crypto.Committee;
import tollgate.crypto.SigningKey;
import tollgate.crypto.ValidatorKey;
import tollgate.crypto.Votes;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Charge;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Deployment;
import tollgate.protocol.Effects;
import tollgate.protocol.Finality;
import tollgate.protocol.Movements;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptTree;
import tollgate.protocol.Refusal;
import tollgate.protocol.Supply;
import tollgate.schema.Answer;
import tollgate.schema.Batch;
import tollgate.schema.ErrorCode;
import tollgate.schema.Json;
import tollgate.schema.NetworkFile;
import tollgate.schema.Problem;

/** Validators on loopback that say whatever a test tells them to, with real signatures. */
final class MockNetwork implements AutoCloseable {
  /** What a validator says to a deployment. With no answer it says nothing, and never hangs up. */
  interface Script extends Function<Deployment, Optional<Function<Integer, Answer>>> {}

  final class Mock {
    final List<Deployment> received = new CopyOnWriteArrayList<>();
    final HttpServer server;
    volatile Script onSubmit = gives(deployment -> receipt(deployment.id(), quorum()));
    volatile byte[] onRead = new byte[0];
    volatile boolean admitsFirst;
    volatile int readStatus = 200;

    Mock() throws IOException {
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      server.createContext("/v1/batches", this::submit);
      server.createContext("/", this::read);
      server.start();
    }

    void refuseReads(Problem problem) {
      readStatus = problem.code().httpStatus();
      onRead = Json.toBytes(problem.toJson());
    }

    private void submit(HttpExchange exchange) throws IOException {
      List<Answer> answers = new ArrayList<>();
      for (byte[] bytes : Batch.decodeRequest(exchange.getRequestBody().readAllBytes())) {
        Deployment deployment = Deployment.read(bytes).orThrow();
        received.add(deployment);
        Optional<Function<Integer, Answer>> answer = onSubmit.apply(deployment);
        if (answer.isEmpty()) {
          return;
        }
        answers.add(answer.get().apply(answers.size()));
      }
      exchange.sendResponseHeaders(200, 0);
      if (admitsFirst) {
        List<Answer> admitted =
            IntStream.range(0, answers.size()).<Answer>mapToObj(Answer.Pending::new).toList();
        exchange.getResponseBody().write(Batch.encodeFrame(admitted));
      }
      exchange.getResponseBody().write(Batch.encodeFrame(answers));
      exchange.getResponseBody().flush();
      if (answers.stream().noneMatch(Answer.Pending.class::isInstance)) {
        exchange.close();
      }
    }

    private void read(HttpExchange exchange) throws IOException {
      exchange.sendResponseHeaders(readStatus, 0);
      exchange.getResponseBody().write(onRead);
      exchange.close();
    }
  }

  final NetworkFile file;
  private final List<ValidatorKey> keys = new ArrayList<>();
  private final List<Mock> mocks = new ArrayList<>();
  private final Committee committee;

  /** Validator {@code i} is in region {@code i % 2}. */
  MockNetwork(int size) {
    List<NetworkFile.Seat> seats = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      try {
        mocks.add(new Mock());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      keys.add(new ValidatorKey(new SigningKey(Hash.ofText("mock " + i).toBytes())));
      URI api = URI.create("http://127.0.0.1:" + mocks.getLast().server.getAddress().getPort());
      seats.add(new NetworkFile.Seat(keys.getLast().toMember("region " + i % 2), "none", api));
    }
    file =
        new NetworkFile(
            Hash.ofText("mock"), 0, new NetworkFile.Funding(0, Optional.empty()), seats);
    committee = file.newCommittee();
  }

  static Script gives(Function<Deployment, CertifiedReceipt> receipt) {
    return deployment -> Optional.of(i -> new Answer.Certified(i, receipt.apply(deployment)));
  }

  static Script says(ErrorCode code) {
    return _ -> Optional.of(index -> new Answer.Rejected(index, new Problem(code, "so I say")));
  }

  Mock get(int index) {
    return mocks.get(index);
  }

  void all(Script script) {
    mocks.forEach(mock -> mock.onSubmit = script);
  }

  int quorum() {
    return committee.quorum();
  }

  CertifiedReceipt receipt(Hash id, int voters) {
    return receipt(id, Receipt.Status.EXECUTED, voters);
  }

  CertifiedReceipt receipt(Hash id, Receipt.Status status, int voters) {
    return certify(
        new Receipt(id, status, 1, 1, id, 5, 3, Charge.NONE, Movements.NONE, Effects.NONE, null),
        voters);
  }

  CertifiedReceipt certify(Receipt receipt, int voters) {
    ReceiptTree tree = ReceiptTree.of(Hash.ZERO, List.of(receipt));
    return new CertifiedReceipt(
        receipt, tree.path(0), certify(receipt.height(), 1, receipt.id(), tree.root(), voters));
  }

  /** In the short form, from a cut of this time. */
  CertifiedReceipt shortReceipt(Hash id, long timeMs, int signers, int finalizers) {
    Refusal why = new Refusal.QueueFull(id);
    Receipt refused =
        new Receipt(
            id,
            Receipt.Status.REFUSED,
            1,
            timeMs,
            id,
            5,
            0,
            Charge.NONE,
            Movements.NONE,
            Effects.NONE,
            why);
    CertifiedReceipt full = certify(refused, quorum());
    byte[] cut = new Encoder().u8(1).nat(9).nat(8).hash(id).nat(1).nat(timeMs).toArray();
    Hash root = full.certified().checkpoint().receiptsRoot();
    Ballot finalize = new Ballot(Ballot.Kind.FINALIZE, 9, Hash.of(cut));
    return new CertifiedReceipt(
        full.receipt(),
        full.path(),
        certify(1, Hash.of(cut), timeMs, id, root, signers),
        new Finality(Bytes.wrap(cut), votes(finalize, finalizers)));
  }

  CertifiedCheckpoint certify(long height, long timeMs, Hash state, Hash receipts, int voters) {
    return certify(height, Hash.ZERO, timeMs, state, receipts, voters);
  }

  private CertifiedCheckpoint certify(
      long height, Hash cut, long timeMs, Hash state, Hash receipts, int voters) {
    Checkpoint checkpoint =
        new Checkpoint(
                height,
                Hash.ZERO,
                cut,
                timeMs,
                state,
                receipts,
                1,
                Hash.ZERO,
                new Supply(0, 0, 0, 0))
            .under(Finality.RULES_MIN);
    return new CertifiedCheckpoint(List.of(checkpoint), votes(checkpoint.ballot(), voters));
  }

  private Votes votes(Ballot ballot, int voters) {
    Hash statement = ballot.statement(file.domain());
    List<Bytes> votes =
        IntStream.range(0, voters).mapToObj(i -> keys.get(i).vote(statement)).toList();
    BitSet signers = new BitSet();
    signers.set(0, voters);
    return new Votes(ballot, signers, committee.scheme().add(votes).orElseThrow());
  }

  @Override
  public void close() {
    mocks.forEach(mock -> mock.server.stop(0));
  }
}
