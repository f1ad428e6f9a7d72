package tollgate.cli.language;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import tollgate.cli.Failure;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.compiler.Outline;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.LedgerParameter;
import tollgate.kernel.Notation;
import tollgate.kernel.Program;
import tollgate.kernel.Sort;
import tollgate.prover.Inspection;
import tollgate.prover.Literals;

/** A program's arguments as the command line gives them. */
public final class Arguments {
  public static final String HELP =
      "An argument: a String as it is, an Address by reference, an Asset as PUBLISHER/LABEL/NAME, all else as a Rholang literal.";

  /** Finds the address that a user means. */
  public interface Addresses {
    Hash of(String reference) throws IOException;

    /** The id of the asset with this {@code PUBLISHER/LABEL/NAME}. */
    default Hash asset(String fullName) throws IOException {
      throw new MalformedException("only a network knows an asset by such a name");
    }
  }

  private final Program program;

  /** A parameter with its source's names. That takes a compilation, so only messages ask. */
  private final IntFunction<Outline.Named> declared;

  private Arguments(Program program, IntFunction<Outline.Named> declared) {
    this.program = program;
    this.declared = declared;
  }

  public static Arguments of(Program program) {
    return new Arguments(program, index -> Inspection.parameter(program, index));
  }

  /** Those of a standard call, which has no source: its method's, and then their assets. */
  public static Arguments ofCall(Program call, Supplier<Outline.Method> method) {
    return new Arguments(
        call,
        index -> {
          List<Outline.Named> named = method.get().parameters();
          return index < named.size()
              ? named.get(index).counted()
              : Inspection.parameter(call, index);
        });
  }

  public Program program() {
    return program;
  }

  /** One value for each parameter. Names that the program does not have are left to the caller. */
  public List<Data> parse(Map<String, String> given, Addresses addresses) throws IOException {
    List<Data> values = new ArrayList<>();
    for (Header.Parameter parameter : program.header().parameters()) {
      String text = given.get(parameter.name());
      if (text != null) {
        values.add(parse(values.size(), text, addresses));
      } else if (LedgerParameter.is(parameter)) {
        values.add(LedgerParameter.LEFT_OUT);
      } else {
        throw Failure.usage(
            "the program needs --arg %s=<%s>".formatted(parameter.name(), typeOf(values.size())));
      }
    }
    return values;
  }

  /** A parameter's sort, or its type in a service or a block. */
  public String typeOf(int parameter) {
    return program.direct() == null
        ? Notation.of(program.header().parameters().get(parameter).sort())
        : declared.apply(parameter).shown();
  }

  /** The parts of an argument that the program could take for an address. */
  public static List<Data> payable(Program program, int parameter, Data value) {
    return program.direct() == null
        ? List.of(value)
        : TypedArguments.addressesIn(value, program.direct().parameters().get(parameter)).toList();
  }

  public Data parse(int index, String text, Addresses addresses) throws IOException {
    Header.Parameter parameter = program.header().parameters().get(index);
    try {
      return program.direct() == null
          ? parse(parameter, text, addresses)
          : TypedArguments.parse(
              parameter.name(),
              program.direct().parameters().get(index),
              () -> declared.apply(index),
              text,
              addresses);
    } catch (MalformedException e) {
      throw Failure.of("bad-argument", "--arg " + parameter.name() + ": " + e.getMessage());
    }
  }

  private static Data parse(Header.Parameter parameter, String text, Addresses addresses)
      throws IOException {
    if (parameter.sort() == Sort.Basic.TEXT) {
      return new Data.Text(text);
    }
    if (parameter.sort() == Sort.Basic.ADDRESS) {
      return new Data.Blob(Bytes.wrap(addresses.of(text.strip()).toBytes()));
    }
    Data value = Literals.parse(text);
    if (parameter.sort().admits(value)) {
      return value;
    }
    throw Failure.of(
        "bad-argument",
        "--arg " + parameter.name() + " must be of sort " + Notation.of(parameter.sort()));
  }
}
