package tollgate.schema;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Signature;
import tollgate.protocol.Call;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.Name;
import tollgate.protocol.Parties;
import tollgate.protocol.Receipt;
import tollgate.protocol.Role;
import tollgate.protocol.Verdict;

/**
 * Who signed a deployment, and what it called with which arguments. All of it follows from the id,
 * so any receipt with that id proves it.
 *
 * @param program absent if no one still has it. Nothing then has a name
 */
public record Particulars(Intent intent, Optional<VerifiedProgram> program) {
  /** The ids in one request. */
  public static final int IDS_MAX = History.ITEMS_MAX;

  /** Those of {@link #FIELDS} that release 0.8.0 did not write. */
  public static final Set<String> ADDED_FIELDS =
      Set.of("callers", "role", "newOwners", "approvers", "types");

  /** All that {@link #toJson} can have. A receipt has none of them. */
  public static final Set<String> FIELDS =
      Set.of(
          "signers",
          "callers",
          "role",
          "newOwners",
          "approvers",
          "types",
          "keys",
          "purses",
          "imports",
          "call",
          "arguments",
          "intent",
          "code");

  private static final int NAMING_RULES = 8;

  /** The one method that was called, with just these arguments. */
  public record Method(Name service, Hash pin, String method) {}

  public Particulars {
    if (program.isPresent()) {
      if (!(Call.of(intent, program.get()) instanceof Verdict.Valid)) {
        throw new MalformedException("the program is not the one that was signed");
      }
    }
  }

  /** Takes nothing from the readable copy. The caller compares the id. */
  public static Particulars fromJson(JsonValue json, Function<Bytes, VerifiedProgram> checker) {
    return new Particulars(
        Decoder.whole(json.get("intent").base64(), Intent::decode),
        json.find("code").map(it -> checker.apply(Bytes.wrap(it.base64()))));
  }

  public static VerifiedProgram check(Bytes code) {
    if (Checker.check(code.array()) instanceof VerifiedProgram program) {
      return program;
    }
    throw new MalformedException("the program does not check");
  }

  public Hash id() {
    return intent.id();
  }

  /**
   * Their addresses. If the intent's role is that of guardians, the first has not signed: it is the
   * account for which they propose owners.
   */
  public List<Hash> signers() {
    return Parties.of(intent).signers();
  }

  /**
   * Whom a contract that it calls may see as {@code caller()}. A plain program and the standard
   * block have one. Any other block chooses among its purses. Empty if the program is not known.
   */
  public List<Hash> callers() {
    if (program.isEmpty()) {
      return List.of();
    }
    if (program.get().program().direct() == null) {
      return List.of(intent.isJoint() ? purses().getFirst() : signers().getFirst());
    }
    return intent.imports().isEmpty() ? List.of() : purses().stream().skip(1).distinct().toList();
  }

  /** The first signer's next owners, if it replaces or proposes them. */
  public static Optional<Object> newOwnersIn(Intent intent) {
    return intent
        .change()
        .map(
            it ->
                Json.object(
                    "threshold", it.threshold(),
                    "keys", it.keys().stream().map(each -> each.key().toText()).toList(),
                    "limited", it.limited().stream().map(CertifiedOwners::toJson).toList(),
                    "guardians", it.guardians().map(CertifiedOwners::toJson),
                    "isProposal", intent.role() == Role.GUARDIANS));
  }

  /** The first paid the fuel. */
  public List<Hash> purses() {
    return Parties.of(intent).purses();
  }

  /** In the order of the program's parameters. */
  public List<Data> arguments() {
    return intent.readArguments();
  }

  /**
   * Present only for the standard block that calls one method. Any other program decides for itself
   * what it calls, and with what.
   */
  public Optional<Method> call() {
    return program
        .flatMap(CallProgram::methodOf)
        .map(
            method -> {
              Import service = intent.imports().getFirst();
              return new Method(service.name(), service.pin(), method.name());
            });
  }

  /** The methods of an import that a service or an {@code atomic} block may call. */
  public Optional<List<String>> methodsOf(int importIndex) {
    return program
        .map(it -> it.program().direct())
        .map(it -> it.imports().get(importIndex).stream().map(Signature::name).toList());
  }

  public int bytes() {
    return intent.toBytes().length() + program.map(it -> it.bytes().length).orElse(0);
  }

  /**
   * Whether this receipt of it leaves its arguments' names as only the signer's word. They pass by
   * place, and only rules 8 and later compare a call's names with its method's, as they accept it.
   */
  public boolean mayMisname(CertifiedReceipt proof) {
    Receipt receipt = proof.receipt();
    Checkpoint at = proof.certified().checkpoint();
    boolean isAccepted =
        receipt.status() == Receipt.Status.EXECUTED || receipt.status() == Receipt.Status.FAULTED;
    return call().isPresent()
        && !(isAccepted && at.height() == receipt.height() && at.rules() >= NAMING_RULES);
  }

  /**
   * All but {@code intent} and {@code code} is a readable copy. With no receipt, the names of a
   * call's arguments are only claimed.
   */
  public Map<String, @Nullable Object> toJson() {
    return toJson(call().isPresent() ? "claimedName" : "name", true);
  }

  /** The same beside its receipt, without names that may be false. */
  public Map<String, @Nullable Object> toJson(CertifiedReceipt proof) {
    return toJson("name", !mayMisname(proof));
  }

  private Map<String, @Nullable Object> toJson(String nameField, boolean namesArguments) {
    Optional<Header> header = program.map(it -> it.program().header());
    return Json.object(
        "signers", signers(),
        "callers", callers(),
        "role", Json.word(intent.role()),
        "newOwners", newOwnersIn(intent),
        "approvers",
            numbered(
                intent.signers(),
                (_, i) -> intent.approversOf(i).stream().map(it -> it.key().toText()).toList()),
        "types",
            program
                .map(it -> it.program().direct())
                .map(it -> it.parameters().stream().map(Object::toString).toList()),
        "keys", intent.keys(),
        "purses",
            numbered(
                purses(),
                (it, i) -> Json.object("name", header.map(h -> h.purses().get(i)), "address", it)),
        "imports",
            numbered(
                intent.imports(),
                (it, i) ->
                    Json.object("name", it.name(), "pin", it.pin(), "methods", methodsOf(i))),
        "call", call(),
        "arguments",
            numbered(
                arguments(),
                (it, i) ->
                    Json.object(
                        nameField,
                        header.filter(_ -> namesArguments).map(h -> h.parameters().get(i).name()),
                        "value",
                        DataJson.of(it))),
        "intent", Shapes.base64(intent.toBytes().array()),
        "code", program.map(it -> Shapes.base64(it.bytes())));
  }

  private static <T> List<Object> numbered(List<T> items, BiFunction<T, Integer, Object> shape) {
    return IntStream.range(0, items.size()).mapToObj(i -> shape.apply(items.get(i), i)).toList();
  }
}
