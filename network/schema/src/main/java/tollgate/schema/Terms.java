package tollgate.schema;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Intent;
import tollgate.protocol.Parties;

/** What the signers of a running contract signed, and its program. Both follow from its id. */
public record Terms(Intent intent, VerifiedProgram program) {
  public record Argument(String name, Data value) {}

  public Terms {
    if (!intent.program().equals(program.hash())) {
      throw new MalformedException("the program is not the one that was signed");
    }
  }

  public Hash id() {
    return intent.id();
  }

  public List<Argument> arguments() {
    List<Header.Parameter> parameters = program.program().header().parameters();
    List<Data> values = intent.readArguments();
    return IntStream.range(0, values.size())
        .mapToObj(i -> new Argument(parameters.get(i).name(), values.get(i)))
        .toList();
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
