package tollgate.runtime;

import java.util.List;
import java.util.stream.Stream;
import tollgate.codec.Decoder;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.kernel.Limits;
import tollgate.kernel.check.Instance;
import tollgate.kernel.service.Term;
import tollgate.runtime.value.Value;
import tollgate.runtime.value.ValueCodec;

/**
 * What a deployment fixed for its code.
 *
 * @param labels a service's one label. A block has none
 * @param imports the ids of services
 */
record Bindings(
    Hash id,
    Hash signer,
    List<String> labels,
    List<Value> inputs,
    List<Hash> purses,
    List<Hash> imports) {
  static Bindings of(DirectCall call) {
    Instance instance = call.instance();
    return new Bindings(
        call.id(),
        call.signer(),
        instance.labels(),
        call.inputs(),
        instance.purses(),
        call.imports());
  }

  static Bindings decode(Decoder in) {
    return new Bindings(
        in.hash(),
        in.hash(),
        in.list(1, next -> next.text(Limits.LABEL_BYTES_MAX)),
        in.list(in.remaining(), ValueCodec::read),
        in.list(in.remaining(), Decoder::hash),
        in.list(in.remaining(), Decoder::hash));
  }

  Encoder encode(Encoder out) {
    return out.hash(id)
        .hash(signer)
        .list(labels, (label, next) -> next.text(label))
        .list(inputs, ValueCodec::write)
        .list(purses, (purse, next) -> next.hash(purse))
        .list(imports, (pin, next) -> next.hash(pin));
  }

  Bindings importing(List<Hash> more) {
    List<Hash> all = Stream.concat(imports.stream(), more.stream()).toList();
    return new Bindings(id, signer, labels, inputs, purses, all);
  }

  Value valueOf(Term.Given given) {
    return switch (given) {
      case Term.Input input -> inputs.get(input.index());
      case Term.Purse purse -> Value.of(purses.get(purse.index()));
      case Term.Literal literal -> Value.ofScalar(literal.value());
    };
  }
}
