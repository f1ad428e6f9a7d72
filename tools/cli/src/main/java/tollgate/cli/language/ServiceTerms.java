package tollgate.cli.language;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tollgate.cli.ReceiptText;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.compiler.Invocation;
import tollgate.compiler.WayOut;
import tollgate.kernel.Data;
import tollgate.kernel.Notation;
import tollgate.kernel.Program;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Primitive;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Term;
import tollgate.schema.Json;

/**
 * Tells a signer whom a block speaks for and to whom, when a service ends, and who can upgrade it.
 */
public final class ServiceTerms {
  public static final String FREEZING =
      "its issuer can stop any purse from paying it or being paid it";

  private static final String UNCHECKED = "unchecked";
  private static final String NOTHING = "nothing";

  private final Program program;
  private final @Nullable Instance instance;

  /** With no instance, parameters and purses are shown by name. */
  ServiceTerms(Program program, @Nullable Instance instance) {
    this.program = program;
    this.instance = instance;
  }

  public static ServiceTerms of(Instance instance) {
    return new ServiceTerms(instance.program().program(), instance);
  }

  public boolean withdraws() {
    return upgrades().stream().anyMatch(call -> postedBy(call).equals(NOTHING));
  }

  /** {@code shown} makes a name from the program's bytes safe to show. */
  public List<String> rows(UnaryOperator<String> shown) {
    List<String> rows = new ArrayList<>();
    for (Invocation call : invocations()) {
      rows.add(
          ReceiptText.row(
              "speaks for",
              "%s%s, to %s.%s"
                  .formatted(
                      call.heirOf() == null
                          ? ""
                          : "the estate that " + testator(call.heirOf(), shown) + " left to ",
                      shown.apply(purse(call)),
                      shown.apply(service(call)),
                      shown.apply(call.method()))));
    }
    for (Term.Invoke call : upgrades()) {
      String service = shown.apply(program.header().imports().get(call.service()).name());
      rows.addAll(
          switch (postedBy(call)) {
            case UNCHECKED ->
                List.of(
                    ReceiptText.row(
                        "unchecked",
                        "it can post ANY code to " + service + ": its bytes do not show which"));
            case NOTHING -> List.of(ReceiptText.row("withdraws", "what is posted to " + service));
            case String hash ->
                List.of(
                    ReceiptText.row("posts", "program " + hash + ", to " + service),
                    ReceiptText.row(
                        "",
                        "Compare it with what `tollgate upgrade --dry-run` gives for source that you trust"));
          });
    }
    Service service = program.service();
    if (service != null) {
      rows.add(ReceiptText.row("ends", end(service.ending(), shown)));
      if (service.ending() == null) {
        String gets =
            ", who gets what is paid to its address, in any asset that it does not collect";
        WayOut.heirOf(service)
            .ifPresent(it -> rows.add(ReceiptText.row("heir", heir(it, shown) + gets)));
      }
      service.assets().stream()
          .filter(Service.Asset::isFreezable)
          .forEach(
              it ->
                  rows.add(ReceiptText.row("freezable", shown.apply(it.name()) + ": " + FREEZING)));
      Service.Upgrading terms = service.upgrading();
      if (terms != null) {
        rows.add(
            ReceiptText.row(
                "upgradable",
                upgrading(admin(service, terms, shown), given(terms.noticeMs(), shown))));
      }
    }
    return rows;
  }

  /** Each of the two is a value, or the name of a parameter. */
  public static String upgrading(Object admin, Object noticeMs) {
    return "by %s, %s ms after posting new code, which can take all that it holds"
        .formatted(admin, noticeMs);
  }

  private Object admin(Service service, Service.Upgrading terms, UnaryOperator<String> shown) {
    return terms.admin() instanceof Term.Cell(int cell)
        ? "whoever its cell " + shown.apply(service.cells().get(cell).name()) + " names"
        : given((Term.Given) terms.admin(), shown);
  }

  private Object heir(Term payee, UnaryOperator<String> shown) {
    return switch (payee) {
      case Term.Given it -> given(it, shown);
      case Term.Apply it when it.op() == Primitive.PUBLISHER -> "its publisher";
      default -> "whoever its code names";
    };
  }

  private String end(Service.@Nullable Ending ending, UnaryOperator<String> shown) {
    if (ending == null) {
      return "never: tokens that no method pays out are held for good";
    }
    Object latest = given(ending.latestMs(), shown);
    return "by %s, when its stacks go home. Its heir is %s, who then speaks for it"
        .formatted(
            latest instanceof Long timeMs ? Instant.ofEpochMilli(timeMs) : latest,
            given(ending.heir(), shown));
  }

  /** The fields that a command's answer gains. A plain program has none. */
  public Map<String, @Nullable Object> toJson() {
    Service service = program.service();
    if (service != null) {
      Service.Ending end = service.ending();
      Service.Upgrading terms = service.upgrading();
      return Json.object(
          "upgradableBy",
          terms == null
              ? null
              : Json.object(
                  "admin",
                  admin(service, terms, it -> it),
                  "noticeMs",
                  given(terms.noticeMs(), it -> it)),
          "ends",
          end == null
              ? "never"
              : Json.object(
                  "byMs", given(end.latestMs(), it -> it), "heir", given(end.heir(), it -> it)));
    }
    return program.direct() == null
        ? Json.object()
        : Json.object(
            "speaksFor",
            invocations().stream().map(this::toJson).toList(),
            "posts",
            instance == null ? null : upgrades().stream().map(this::postedBy).toList());
  }

  private Map<String, @Nullable Object> toJson(Invocation call) {
    Map<String, @Nullable Object> json =
        new LinkedHashMap<>(
            Json.object("purse", purse(call), "import", service(call), "method", call.method()));
    if (call.heirOf() != null) {
      json.put("heirOf", testator(call.heirOf(), it -> it));
    }
    return json;
  }

  /** An id that the code works out may be any service's. */
  private String testator(Term id, UnaryOperator<String> shown) {
    if (!(id instanceof Term.Given given)) {
      return "any service";
    }
    Data known =
        instance != null
            ? instance.valueOf(given)
            : given instanceof Term.Literal it ? it.value() : null;
    return "service "
        + (known instanceof Data.Blob(Bytes bytes)
            ? HexFormat.of().formatHex(bytes.array(), 0, Math.min(bytes.length(), Hash.BYTES))
            : given(given, shown));
  }

  private List<Term.Invoke> upgrades() {
    return instance == null || program.direct() == null
        ? List.of()
        : Invocation.upgradesIn(program.direct());
  }

  /** The hash of the program that this very call is given, unless the block works that out. */
  private String postedBy(Term.Invoke upgrade) {
    if (instance == null
        || upgrade.arguments().size() != 1
        || !(upgrade.arguments().getFirst() instanceof Term.Given given)
        || !(instance.valueOf(given) instanceof Data.Blob(Bytes code))) {
      return UNCHECKED;
    }
    if (code.length() == 0) {
      return NOTHING;
    }
    return Checker.check(code.array()) instanceof VerifiedProgram next
        ? next.hash().toString()
        : UNCHECKED;
  }

  private List<Invocation> invocations() {
    return program.direct() == null ? List.of() : Invocation.in(program.direct());
  }

  private String purse(Invocation call) {
    return program.header().purses().get(call.purse());
  }

  private String service(Invocation call) {
    return program.header().imports().get(call.service()).name();
  }

  private Object given(Term.Given given, UnaryOperator<String> shown) {
    if (instance != null) {
      return value(instance.valueOf(given));
    }
    return switch (given) {
      case Term.Literal it -> value(it.value());
      case Term.Input it -> shown.apply(Notation.input(program.header(), it.index()));
      case Term.Purse it -> shown.apply(program.header().purses().get(it.index()));
    };
  }

  private static Object value(Data data) {
    return switch (data) {
      case Data.Blob(Bytes address) when address.array().length == Hash.BYTES ->
          TextForm.ADDRESS.format(Hash.read(address.array(), 0));
      case Data.Int number -> number.value();
      default -> Notation.of(data);
    };
  }
}
