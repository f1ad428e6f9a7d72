package tollgate.cli.language;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tollgate.cli.Failure;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.LedgerParameter;
import tollgate.kernel.Notation;
import tollgate.kernel.Sort;
import tollgate.prover.Literals;

/** A program's arguments as the command line gives them. */
public final class Arguments {
  public static final String HELP =
      "An argument: a String as it is, an Address by reference, all else as a Rholang literal.";

  /** Finds the address that a user means. */
  public interface Addresses {
    Hash of(String reference) throws IOException;
  }

  private Arguments() {}

  /** One value for each parameter. Names that the program does not have are left to the caller. */
  public static List<Data> parse(Header header, Map<String, String> given, Addresses addresses)
      throws IOException {
    List<Data> values = new ArrayList<>();
    for (Header.Parameter parameter : header.parameters()) {
      String text = given.get(parameter.name());
      if (text != null) {
        values.add(parse(parameter, text, addresses));
      } else if (LedgerParameter.is(parameter)) {
        values.add(LedgerParameter.LEFT_OUT);
      } else {
        throw Failure.usage(
            "the program needs --arg %s=<%s>"
                .formatted(parameter.name(), Notation.of(parameter.sort())));
      }
    }
    return values;
  }

  static Data parse(Header.Parameter parameter, String text, Addresses addresses)
      throws IOException {
    if (parameter.sort() == Sort.Basic.TEXT) {
      return new Data.Text(text);
    }
    if (parameter.sort() == Sort.Basic.ADDRESS) {
      return new Data.Blob(Bytes.wrap(addresses.of(text.strip()).toBytes()));
    }
    try {
      Data value = Literals.parse(text);
      if (parameter.sort().admits(value)) {
        return value;
      }
      throw Failure.of(
          "bad-argument",
          "--arg " + parameter.name() + " must be of sort " + Notation.of(parameter.sort()));
    } catch (MalformedException e) {
      throw Failure.of("bad-argument", "--arg " + parameter.name() + ": " + e.getMessage());
    }
  }
}
