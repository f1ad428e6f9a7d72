package tollgate.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Type;
import tollgate.protocol.Intent;
import tollgate.protocol.Movements;
import tollgate.protocol.Name;
import tollgate.protocol.Parties;

/**
 * What the signers of a running contract signed, and its program. Both follow from its id.
 *
 * @param changes what has become of that code, by the validators' word
 */
public record Terms(Intent intent, VerifiedProgram program, Changes changes) {
  /**
   * The upgrades of a contract.
   *
   * @param upgrade the deployment whose code now answers its calls
   * @param admin who can replace a service's code
   * @param posted the program that will replace it once its notice has passed
   */
  public record Changes(Optional<Hash> upgrade, Optional<Hash> admin, Optional<Hash> posted) {}

  /** As they were signed. */
  public Terms(Intent intent, VerifiedProgram program) {
    this(intent, program, new Changes(Optional.empty(), Optional.empty(), Optional.empty()));
  }

  public record Argument(String name, Data value) {}

  public Terms {
    if (!intent.program().equals(program.hash())) {
      throw new MalformedException("the program is not the one that was signed");
    }
  }

  public Hash id() {
    return intent.id();
  }

  /** The publications whose code an upgrade can replace. */
  public static List<Header.Publication> replaceableIn(VerifiedProgram program) {
    Service service = program.program().service();
    return program.program().header().publications().stream()
        .filter(it -> service == null ? it.type().isUpgradable() : service.upgrading() != null)
        .toList();
  }

  /** The names that those have. */
  public List<Name> replaceableNames() {
    List<Header.Publication> found = replaceableIn(program);
    List<Data> values = found.isEmpty() ? List.of() : intent.readArguments();
    Hash publisher = Parties.of(intent).caller();
    return found.stream().map(it -> new Name(publisher, it.label(values))).toList();
  }

  public List<Argument> arguments() {
    List<Header.Parameter> parameters = program.program().header().parameters();
    List<Data> values = intent.readArguments();
    return IntStream.range(0, values.size())
        .mapToObj(i -> new Argument(parameters.get(i).name(), values.get(i)))
        .toList();
  }

  /** The asset of one of its service's stack types. It is the token for one that takes any. */
  public Hash assetOf(Type stack) {
    return assetOf(stack, intent.readArguments(), id());
  }

  private Hash assetOf(Type stack, List<Data> values, Hash id) {
    int named = stack.bound() - Type.FIRST_NAMED_ASSET;
    if (named >= values.size()) {
      Service service = Objects.requireNonNull(program.program().service());
      return service.assets().get(named - values.size()).idIn(id);
    }
    return named < 0
        ? Movements.TOKEN
        : Hash.read(((Data.Blob) values.get(named)).value().array(), 0);
  }

  /** For each stack that a method of its service now takes: its method, its name and its asset. */
  public List<Object> stacksOf(VerifiedProgram running) {
    List<Data> values = intent.readArguments();
    Hash id = id();
    List<Object> stacks = new ArrayList<>();
    for (Signature method : Objects.requireNonNull(running.program().service()).published()) {
      for (Field it : method.parameters()) {
        if (it.type().hasStack()) {
          stacks.add(
              Json.object(
                  "method",
                  method.name(),
                  "parameter",
                  it.name(),
                  "asset",
                  assetOf(it.type(), values, id)));
        }
      }
    }
    return stacks;
  }

  /** Their addresses. The first is the deployer. */
  public List<Hash> signers() {
    return Parties.of(intent).signers();
  }

  /** Its author's word, or empty. The prover's {@code SourceCheck} tells whether it is true. */
  public String uncheckedSource() {
    return program.program().source();
  }

  /** All but {@code intent} and {@code code} is a readable copy. */
  public Map<String, @Nullable Object> toJson() {
    Map<String, @Nullable Object> json = outline(id(), signers(), program);
    json.putAll(
        Json.object(
            "arguments", Json.each(intent.readArguments(), DataJson::of),
            "purses", Parties.of(intent).purses(),
            "imports", intent.imports(),
            "intent", Shapes.base64(intent.toBytes().array())));
    return json;
  }

  /** The part of that which is known of a contract whose intent is not kept. */
  public static Map<String, @Nullable Object> outline(
      Hash id, List<Hash> signers, VerifiedProgram program) {
    return Json.object(
        "deployment",
        id,
        "signers",
        signers,
        "program",
        Interfaces.of(program),
        "code",
        Shapes.base64(program.bytes()));
  }
}
