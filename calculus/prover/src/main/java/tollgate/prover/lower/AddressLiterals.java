package tollgate.prover.lower;

import static tollgate.prover.lower.Lowering.at;
import static tollgate.prover.lower.Lowering.invalid;

import java.util.Map;
import java.util.Optional;
import tollgate.codec.Bytes;
import tollgate.codec.MalformedException;
import tollgate.codec.TextForm;
import tollgate.kernel.Data;
import tollgate.prover.draft.Objection;
import tollgate.syntax.Proc;

/** {@code "tg1…".toAddress()} and {@code "tgpub1…".toPublicKey()}, which are checked constants. */
final class AddressLiterals {
  private static final Map<String, TextForm> METHODS =
      Map.of("toAddress", TextForm.ADDRESS, "toPublicKey", TextForm.PUBLIC_KEY);

  private AddressLiterals() {}

  /** The literal's 32 bytes, or nothing if this is some other method. */
  static Optional<Data> read(Proc.Method method) {
    return formOf(method).map(form -> read(method, form));
  }

  private static Optional<TextForm> formOf(Proc.Method method) {
    // Left to the machine, hexToBytes would pick the digits out of a pasted address.
    boolean isPastedForHex =
        method.name().equals("hexToBytes")
            && method.target() instanceof Proc.Text text
            && TextForm.resembles(text.value());
    return Optional.ofNullable(isPastedForHex ? TextForm.ADDRESS : METHODS.get(method.name()));
  }

  private static Data read(Proc.Method method, TextForm form) {
    Builtins.requireArguments(at(method), method.name(), 0, method.arguments());
    if (!(method.target() instanceof Proc.Text text)) {
      throw invalid(
          at(method),
          "`" + method.name() + "` works on a text in quotes alone",
          "To choose it later, take a parameter of sort Address or ByteArray.");
    }
    try {
      return new Data.Blob(Bytes.wrap(form.parse(text.value()).toBytes()));
    } catch (MalformedException e) {
      throw new Objection(
          "bad-address",
          at(text),
          String.valueOf(e.getMessage()),
          "An address is \"tg1…\".toAddress(), and a public key is \"tgpub1…\".toPublicKey().");
    }
  }
}
