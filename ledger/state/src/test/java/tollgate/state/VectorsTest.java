package tollgate.state;

import static org.assertj.core.api.Assertions.assertThat;
import static tollgate.crypto.Ballot.Kind.FINALIZE;
import static tollgate.protocol.DevelopmentPurses.key;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.crypto.Ballot;
import tollgate.crypto.Committee;
import tollgate.crypto.Domain;
import tollgate.crypto.Member;
import tollgate.crypto.PublicKey;
import tollgate.crypto.SigningKey;
import tollgate.crypto.ValidatorKey;
import tollgate.crypto.Votes;
import tollgate.kernel.Data;
import tollgate.machine.edition.Edition;
import tollgate.protocol.Amount;
import tollgate.protocol.CertifiedBalance;
import tollgate.protocol.CertifiedCheckpoint;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Charge;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Deployment;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Effects;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Finality;
import tollgate.protocol.Genesis;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.Movements;
import tollgate.protocol.Owners;
import tollgate.protocol.Policy;
import tollgate.protocol.Purse;
import tollgate.protocol.Receipt;
import tollgate.protocol.ReceiptTree;
import tollgate.protocol.Refusal;
import tollgate.protocol.Supply;
import tollgate.protocol.Surcharge;
import tollgate.protocol.Window;
import tollgate.state.store.RecordKind;
import tollgate.state.store.Store;
import tollgate.state.store.StoreView;

/**
 * Pins the ledger's bytes and hashes, for this code and for clients in other languages. After a
 * deliberate change, copy {@code target/ledger.json} over {@code vectors/ledger.json}.
 */
class VectorsTest {
  private static final Domain NETWORK = new Domain(Hash.ofText("vectors"), 0);
  private static final Hash PROGRAM = Hash.ofText("a program");
  private static final long TIME_MS = 1_800_000_000_000L;
  private static final Genesis GENESIS = Genesis.forDevelopment(100);
  private static final Import LOT =
      new Import(Purse.of(user(1)).address(), "bid/积载", Hash.ofText("pin"));
  private static final List<Purse> PURSES =
      List.of(
          Purse.of(user(0)),
          new Purse(Policy.of(2, List.of(user(0), user(1), user(2))), "Łódź"),
          new Purse(new Policy(1, List.of(user(1)), PROGRAM), "fuel"));

  private final List<ValidatorKey> validators =
      IntStream.range(0, 4)
          .mapToObj(i -> new ValidatorKey(new SigningKey(Hash.ofText("validator " + i).toBytes())))
          .toList();
  private final Committee committee =
      Committee.of(NETWORK, validators.stream().map(key -> key.toMember("here")).toList());
  private final ObjectMapper json = new ObjectMapper();
  private final ObjectNode vectors = json.createObjectNode();

  @Test
  void bytesAndHashesAreThoseCommitted() throws IOException {
    vectors.put("networkId", NETWORK.networkId().toString()).put("epoch", NETWORK.epoch());
    addKeysAndPurses();
    addDeployments();
    addProofs();
    addSnapshot();
    addSecondVersionReceipts();
    addShortReceipts();
    String text = json.writerWithDefaultPrettyPrinter().writeValueAsString(vectors) + "\n";
    Files.writeString(Path.of("target", "ledger.json"), text);
    Path committed = Path.of(System.getProperty("tollgate.root"), "vectors", "ledger.json");
    assertThat(text).isEqualToNormalizingNewlines(Files.readString(committed));
  }

  private void addKeysAndPurses() {
    for (int user = 0; user < 3; user++) {
      row("keys")
          .put("seed", Bytes.wrap(key(user).seed()).toString())
          .put("publicKey", user(user).toString());
    }
    for (Member member : committee.members()) {
      row("committee")
          .put("identity", member.identity().toString())
          .put("voteKey", member.voteKey().toString())
          .put("possession", member.possession().toString())
          .put("region", member.region());
    }
    for (Purse purse : PURSES) {
      ObjectNode row = row("purses").put("threshold", purse.policy().threshold());
      ArrayNode keys = row.putArray("keys");
      purse.policy().keys().forEach(key -> keys.add(key.toString()));
      row.put("program", purse.policy().program() == null ? null : PROGRAM.toString())
          .put("label", purse.label())
          .put("policyHash", purse.policy().hash().toString())
          .put("address", purse.address().toString());
    }
  }

  private void addDeployments() {
    Window window = Window.starting(TIME_MS, 30_000);
    Intent plain =
        Intent.builder(NETWORK, PROGRAM, window, 1)
            .signer(user(0))
            .purse(PURSES.getFirst())
            .build();
    add("key 0 pays from purse 0", Deployment.unsigned(plain).fundedBy(key(0)));

    Intent.Builder joint =
        Intent.builder(NETWORK, PROGRAM, window, -2).signer(user(1)).signer(user(0));
    PURSES.forEach(joint::purse);
    joint
        .importing(LOT)
        .arguments(
            List.of(new Data.Text("lot"), new Data.Int(-300), new Data.ListOf(List.of(Data.NIL))));
    Deployment half = Deployment.unsigned(joint.build()).fundedBy(key(0));
    add(
        "keys 1 and 0, all purses, an import, arguments \"lot\", -300, [Nil]; key 1 is awaited",
        half);
    add(
        "the same, signed by both, with its program",
        half.fundedBy(key(1)).withProgram(Bytes.ofText("a program")));
    add(
        "key 0 pays from purse 0, under a ceiling of 300",
        Deployment.unsigned(plain.withCeiling(300)).fundedBy(key(0)));

    Owners second = Owners.first(user(0)).replacedBy(1, List.of(user(1)));
    Intent change =
        Intent.builder(NETWORK, EmptyBlock.PROGRAM.hash(), window, 1)
            .signer(user(0))
            .purse(PURSES.getFirst())
            .build()
            .approvedBy(user(0), second.keys())
            .changingTo(second.replacedBy(2, List.of(user(1), user(2))));
    add(
        "key 1, which has replaced key 0, makes that account's owners both of keys 1 and 2",
        Deployment.unsigned(change)
            .withProgram(Bytes.wrap(EmptyBlock.PROGRAM.bytes()))
            .fundedBy(key(1))
            .fundedBy(key(2)));
  }

  private void add(String what, Deployment deployment) {
    row("deployments")
        .put("what", what)
        .put("fromMs", deployment.window().fromMs())
        .put("untilMs", deployment.window().untilMs())
        .put("nonce", deployment.intent().nonce())
        .put("program", deployment.programHash().toString())
        .put("arguments", deployment.intent().arguments().toString())
        .put("id", deployment.id().toString())
        .put("statement", deployment.statement().toString())
        .put("bytes", hex(deployment::encode));
  }

  private void addProofs() {
    Ledger ledger = Ledger.create(GENESIS, Rulebook.of(GatedRules.standard(Edition.RULES_4)));
    Checkpoint genesis = ledger.checkpoint();
    vectors
        .putObject("genesis")
        .put("bytes", hex(GENESIS::encode))
        .put("hash", GENESIS.hash().toString())
        .put("checkpoint", hex(genesis::encode))
        .put("checkpointHash", genesis.hash().toString())
        .put("stateRoot", genesis.stateRoot().toString());
    List<Receipt> receipts = receipts();
    ReceiptTree tree = ReceiptTree.of(genesis.receiptsRoot(), receipts);
    Checkpoint first =
        new Checkpoint(
            1,
            genesis.hash(),
            Hash.ofText("cut"),
            TIME_MS,
            genesis.stateRoot(),
            tree.root(),
            receipts.size(),
            Hash.ofText("pairings"),
            genesis.supply());
    for (int i = 0; i < receipts.size(); i++) {
      Receipt receipt = receipts.get(i);
      CertifiedReceipt proof = new CertifiedReceipt(receipt, tree.path(i), certified(3, first));
      assertThat(Decoder.whole(proof.encode(new Encoder()).toArray(), CertifiedReceipt::decode))
          .isEqualTo(proof);
      addReceipt(proof);
    }
    addReceipt(new CertifiedReceipt(receipts.get(0), tree.path(0), certified(2, first)));
    addReceipt(new CertifiedReceipt(receipts.get(1), tree.path(0), certified(3, first)));
    for (Hash address : List.of(DevelopmentPurses.purse(7, 1).address(), Hash.ofText("no purse"))) {
      CertifiedBalance proof =
          new CertifiedBalance(ledger.prove(address), certified(4, genesis, first));
      assertThat(Decoder.whole(proof.encode(new Encoder()).toArray(), CertifiedBalance::decode))
          .isEqualTo(proof);
      row("certifiedBalances")
          .put("address", address.toString())
          .put("balance", proof.proof().balance())
          .put("valid", proof.isValid(committee))
          .put("bytes", hex(proof::encode));
    }
  }

  private void addReceipt(CertifiedReceipt proof) {
    Receipt receipt = proof.receipt();
    row("certifiedReceipts")
        .put("id", receipt.id().toString())
        .put("status", receipt.status().name())
        .put("refusal", receipt.refusal() == null ? null : receipt.refusal().code())
        .put("leaf", ReceiptTree.leaf(receipt.toBytes()).toString())
        .put("valid", proof.isValid(committee))
        .put("bytes", hex(proof::encode));
  }

  private void addSecondVersionReceipts() {
    Hash purse = PURSES.getFirst().address();
    Effects.Event event =
        new Effects.Event(purse, "\"won\"", new Effects.Emitter(LOT.pin(), purse));
    Receipt ran =
        new Receipt(
            Hash.ofText("ran"),
            Receipt.Status.EXECUTED,
            1,
            TIME_MS,
            PROGRAM,
            200,
            30,
            new Surcharge(1000, 256),
            new Charge(30, 1000, 170, 256),
            Movements.NONE,
            new Effects(List.of(), List.of(), List.of(event), List.of(), List.of()),
            null);
    for (Receipt receipt : List.of(ran, refused(new Refusal.NoRoom("another purse")))) {
      assertThat(Decoder.whole(receipt.toBytes(), Receipt::decode)).isEqualTo(receipt);
      row("secondVersionReceipts")
          .put("deposit", receipt.surcharge().deposit())
          .put("fee", receipt.surcharge().fee())
          .put("emitter", receipt.refusal() == null ? LOT.pin().toString() : null)
          .put("refusal", receipt.refusal() == null ? null : receipt.refusal().code())
          .put("bytes", hex(receipt::encode));
    }
  }

  private void addShortReceipts() {
    Bytes cut = cut(1, TIME_MS);
    addShort("two of four, and the finalization", true, 0, 2, cut, finality(cut, FINALIZE, 3));
    addShort("a refusal", true, 1, 2, cut, finality(cut, FINALIZE, 3));
    addShort("one signer", false, 0, 1, cut, finality(cut, FINALIZE, 3));
    addShort("finalized by two", false, 0, 2, cut, finality(cut, FINALIZE, 2));
    addShort("only notarized", false, 0, 2, cut, finality(cut, Ballot.Kind.NOTARIZE, 3));
    addShort("expired", false, 3, 2, cut, finality(cut, FINALIZE, 3));
    Bytes old = cut(1, TIME_MS - 60_000);
    addShort("another cut's finalization", false, 0, 2, cut, finality(old, FINALIZE, 3));
    addShort("an old cut under a new time", false, 0, 2, old, finality(old, FINALIZE, 3));
    Finality swapped = new Finality(cut, finality(old, FINALIZE, 3).votes());
    addShort("an old cut's votes beside a new cut", false, 0, 2, old, swapped);
    Bytes higher = cut(2, TIME_MS);
    addShort("a cut of another height", false, 0, 2, higher, finality(higher, FINALIZE, 3));
    addShort("a result of rules 3", false, 0, 2, cut, finality(cut, FINALIZE, 3), 3);
  }

  private void addShort(
      String what, boolean isValid, int index, int signers, Bytes cut, Finality finality) {
    addShort(what, isValid, index, signers, cut, finality, Finality.RULES_MIN);
  }

  private void addShort(
      String what,
      boolean isValid,
      int index,
      int signers,
      Bytes cut,
      Finality finality,
      int rules) {
    ReceiptTree tree = ReceiptTree.of(Hash.ZERO, receipts());
    Supply supply = new Supply(1, 1, 0, 0);
    Hash cutHash = Hash.of(cut.array());
    Checkpoint checkpoint =
        new Checkpoint(1, Hash.ZERO, cutHash, TIME_MS, PROGRAM, tree.root(), 7, Hash.ZERO, supply)
            .under(rules);
    CertifiedReceipt proof =
        new CertifiedReceipt(
            receipts().get(index), tree.path(index), certified(signers, checkpoint), finality);
    assertThat(Decoder.whole(proof.encode(new Encoder()).toArray(), CertifiedReceipt::decode))
        .isEqualTo(proof);
    assertThat(proof.isValid(committee)).as(what).isEqualTo(isValid);
    row("shortReceipts")
        .put("what", what)
        .put("timeMs", TIME_MS)
        .put("valid", isValid)
        .put("bytes", hex(proof::encode));
  }

  /** An empty cut of view 9, whose parent is in view 8. */
  private static Bytes cut(long height, long timeMs) {
    Encoder head = new Encoder().u8(1).nat(9).nat(8).hash(Hash.ofText("parent"));
    return Bytes.wrap(head.nat(height).nat(timeMs).nat(0).hash(Hash.ZERO).nat(0).toArray());
  }

  private Finality finality(Bytes cut, Ballot.Kind kind, int voterCount) {
    return new Finality(cut, votes(new Ballot(kind, 9, Hash.of(cut.array())), voterCount));
  }

  private void addSnapshot() {
    Store store = new Store();
    store.move(PURSES.getFirst().address(), 0, 1000);
    store.put(RecordKind.PROGRAM, PROGRAM, Bytes.ofText("a program").array());
    JudgedIds judged = new JudgedIds(store);
    judged.add(LOT.pin(), TIME_MS);
    judged.endCut(1);
    ObjectNode snapshot = vectors.putObject("snapshot").put("stateRoot", store.commit().toString());
    try (StoreView view = store.view()) {
      ArrayNode chunks =
          snapshot.put("manifest", Bytes.wrap(view.manifest()).toString()).putArray("chunks");
      IntStream.range(0, view.chunkCount())
          .forEach(i -> chunks.add(Bytes.wrap(view.chunk(i)).toString()));
    }
  }

  private static List<Receipt> receipts() {
    Hash purse = PURSES.getFirst().address();
    Effects effects =
        new Effects(
            List.of("\"won\"", "(1, \"é\")"),
            List.of("\"late\""),
            List.of(new Effects.Event(purse, "\"outbid\"", null)),
            List.of(
                new Effects.Fault(
                    Effects.Fault.Kind.BOUNCE, "no-contract", "no match", PROGRAM, 3, 14)),
            List.of(LOT.name()));
    Movements movements =
        new Movements(List.of(new Amount(purse, 500)), List.of(new Amount(purse, 170)), 30);
    return List.of(
        new Receipt(
            Hash.ofText("ran"),
            Receipt.Status.FAULTED,
            1,
            TIME_MS,
            PROGRAM,
            200,
            30,
            new Charge(30, 300, 170, 0),
            movements,
            effects,
            null),
        refused(new Refusal.ShortOfFunds(purse, 600, 400, 100)),
        refused(new Refusal.QueueFull(purse)),
        refused(new Refusal.Expired(TIME_MS - 1)),
        refused(new Refusal.ImportRetired(LOT)),
        refused(new Refusal.ImportMissing(LOT)),
        refused(new Refusal.TypeConflict("an open name")));
  }

  private static Receipt refused(Refusal refusal) {
    return new Receipt(
        Hash.ofText(refusal.code()),
        Receipt.Status.REFUSED,
        1,
        TIME_MS,
        PROGRAM,
        200,
        0,
        Charge.NONE,
        Movements.NONE,
        Effects.NONE,
        refusal);
  }

  private CertifiedCheckpoint certified(int voterCount, Checkpoint... chain) {
    return new CertifiedCheckpoint(
        List.of(chain), votes(chain[chain.length - 1].ballot(), voterCount));
  }

  private Votes votes(Ballot ballot, int voterCount) {
    List<Bytes> votes =
        validators.stream()
            .limit(voterCount)
            .map(key -> key.vote(ballot.statement(NETWORK)))
            .toList();
    BitSet voters = BitSet.valueOf(new long[] {(1L << voterCount) - 1});
    return new Votes(ballot, voters, committee.scheme().add(votes).orElseThrow());
  }

  private ObjectNode row(String list) {
    return vectors.withArrayProperty(list).addObject();
  }

  private static PublicKey user(int number) {
    return key(number).publicKey();
  }

  private static String hex(Consumer<Encoder> write) {
    Encoder out = new Encoder();
    write.accept(out);
    return Bytes.wrap(out.toArray()).toString();
  }
}
