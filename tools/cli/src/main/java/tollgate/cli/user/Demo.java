package tollgate.cli.user;

import static tollgate.cli.ReceiptText.count;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import tollgate.cli.Console;
import tollgate.cli.ReceiptText;
import tollgate.client.Client;
import tollgate.client.Draft;
import tollgate.client.ServiceMethod;
import tollgate.client.Subject;
import tollgate.codec.Hash;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Service;
import tollgate.load.workload.Example;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Import;
import tollgate.protocol.Purse;
import tollgate.protocol.Receipt;
import tollgate.protocol.Refusal;
import tollgate.protocol.Supply;
import tollgate.prover.Prover;
import tollgate.schema.Json;
import tollgate.schema.Shapes;

/** Tells the demo's story against a fresh development network, and checks each claim in it. */
final class Demo {
  private static final String LOT = "Rotterdam-Duisburg";
  private static final long AUCTION_MS = 600_000;
  private static final long POLL_MS = 5_000;
  private static final long OVERDRAFT = 70_000;
  private static final int SELLER = 10;
  private static final int HERON = 11;
  private static final int OSPREY = 12;

  /** Each user pays fuel from purse 0, so this one shows the money alone. */
  private static final int WALLET = 1;

  private final Session session;
  private final Client client;
  private final Console console;
  private final List<CertifiedReceipt> receipts = new ArrayList<>();
  private final List<String> broken = new ArrayList<>();
  private final List<Hash> stateHashes = new ArrayList<>();

  Demo(Session session, Console console) {
    this.session = session;
    this.client = session.client();
    this.console = console;
  }

  void tell() {
    auction();
    overdraft();
    agreement();
  }

  boolean isOk() {
    return broken.isEmpty();
  }

  Object toJson() {
    return Json.object(
        "ok",
        isOk(),
        "broken",
        broken,
        "receipts",
        receipts.stream().map(Shapes::of).toList(),
        "stateHashes",
        stateHashes);
  }

  private void auction() {
    console.say("\n1. A freight auction. Each step goes to another validator.");
    VerifiedProgram auction =
        Prover.prove(Example.read("services/auction.rho")).orThrow().program();
    Draft opening =
        draft(auction, SELLER)
            .argument("lot", LOT)
            .purse("seller", wallet(SELLER))
            .argument("reserve", 400)
            .argument("closeAt", System.currentTimeMillis() + AUCTION_MS);
    Receipt opened = show("A carrier auctions space on " + LOT + ".", send(opening, 0));
    ServiceMethod bid = method(auction, opened, "bid");
    Draft low = call(bid, HERON).argument("offer", 500);
    show("Heron bids 500, which the auction holds.", send(low, 1));
    Draft high = call(bid, OSPREY).argument("offer", 650);
    show("Osprey bids 650, and Heron's 500 go home.", send(high, 2));
    Draft closing = call(method(auction, opened, "close"), SELLER);
    show("The carrier closes the auction.", send(closing, 3));
    long height = show("The auction ends, and pays the carrier.", endOf(opened)).height();

    console.say("");
    claim("the carrier has 650 more", gain(SELLER, height) == 650);
    claim("Osprey has 650 fewer", gain(OSPREY, height) == -650);
    claim("Heron has lost nothing", gain(HERON, height) == 0);
  }

  private void overdraft() {
    DevelopmentPurses purses =
        new DevelopmentPurses(client.network().funding().developmentPurses());
    Purse company = purses.company(0);
    long before = balance(company, 0);
    console.say("\n2. A joint overdraft. A company's purse holds " + count(before) + ".");
    console.say(
        "   Two clerks each spend " + count(OVERDRAFT) + " at once, through two validators.");
    List<Integer> staff = purses.staff(0);
    CompletableFuture<CertifiedReceipt> first = send(payment(company, staff.get(0)), 0);
    CompletableFuture<CertifiedReceipt> second = send(payment(company, staff.get(1)), 3);
    List<Receipt> both = List.of(show("The first clerk:", first), show("The second:", second));

    console.say("");
    claim("one payment ran", both.stream().anyMatch(r -> r.status() == Receipt.Status.EXECUTED));
    claim(
        "the other was refused before it ran, and cost nothing",
        both.stream()
            .anyMatch(r -> r.refusal() instanceof Refusal.ShortOfFunds && r.reductions() == 0));
    long left = before - OVERDRAFT;
    claim("the purse holds " + count(left), balance(company, topHeight()) == left);
  }

  private void agreement() {
    long height = topHeight();
    console.say("\n3. Every validator's state hash at height " + height + ".\n");
    Supply supply = null;
    for (int i = 0; i < client.network().validators().size(); i++) {
      Checkpoint checkpoint =
          Session.await(client.validator(i).checkpoint(height), session.timeoutMs()).checkpoint();
      console.say(ReceiptText.row("validator " + i, checkpoint.stateRoot()));
      stateHashes.add(checkpoint.stateRoot());
      supply = checkpoint.supply();
    }
    long reductions = receipts.stream().mapToLong(each -> each.receipt().reductions()).sum();
    console.say("");
    claim("the state hashes match", stateHashes.stream().distinct().count() == 1);
    claim("no token was made or lost", supply != null && supply.isConserved());
    claim(
        "the tokens spent are the " + reductions + " reductions above",
        supply != null && supply.spent() == reductions);
  }

  private Draft draft(VerifiedProgram program, int user) {
    return new Draft(client.network().domain(), program).signedBy(DevelopmentPurses.key(user));
  }

  private static ServiceMethod method(VerifiedProgram auction, Receipt opened, String name) {
    Service service = Objects.requireNonNull(auction.program().service());
    Hash seller = DevelopmentPurses.purse(SELLER, 0).address();
    return new ServiceMethod(
        new Import(seller, "lot/" + LOT, opened.id()),
        service.methods().get(service.indexOf(name)).signature());
  }

  private Draft call(ServiceMethod method, int user) {
    return method
        .draft(client.network().domain())
        .signedBy(DevelopmentPurses.key(user))
        .purse(ServiceMethod.WALLET, wallet(user));
  }

  /** A service's end is the next receipt of the deployment that opened it. */
  private CompletableFuture<CertifiedReceipt> endOf(Receipt opened) {
    return client
        .news(Subject.deployment(opened.id()), Long.toString(opened.height()), POLL_MS)
        .thenCompose(
            news ->
                news.items().isEmpty()
                    ? endOf(opened)
                    : CompletableFuture.completedFuture(news.items().getFirst().receipt()));
  }

  private Draft payment(Purse company, int clerk) {
    return draft(Example.TRANSFER.program(), clerk)
        .argument("to", wallet(clerk))
        .argument("amount", OVERDRAFT)
        .purse("wallet", company);
  }

  private CompletableFuture<CertifiedReceipt> send(Draft draft, int validator) {
    Deployment deployment = draft.build();
    return client
        .submit(deployment, List.of(validator))
        .thenApply(result -> Session.receiptOf(deployment, result.fate()));
  }

  private Receipt show(String story, CompletableFuture<CertifiedReceipt> sent) {
    CertifiedReceipt proof = sent.join();
    receipts.add(proof);
    console.say("\n" + story + "\n" + Sending.describe(proof).indent(2).stripTrailing());
    return proof.receipt();
  }

  private void claim(String what, boolean holds) {
    console.say((holds ? "  ok      " : "  BROKEN  ") + what);
    if (!holds) {
      broken.add(what);
    }
  }

  private long topHeight() {
    return receipts.stream().mapToLong(each -> each.receipt().height()).max().orElseThrow();
  }

  private long gain(int user, long height) {
    return balance(wallet(user), height) - DevelopmentPurses.BALANCE;
  }

  private long balance(Purse purse, long minHeight) {
    return session.read(each -> each.balance(purse.address(), minHeight)).proof().balance();
  }

  private static Purse wallet(int user) {
    return DevelopmentPurses.purse(user, WALLET);
  }
}
