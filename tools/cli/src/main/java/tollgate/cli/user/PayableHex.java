package tollgate.cli.user;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Program;
import tollgate.prover.Outlets;

/**
 * Finds the hexadecimal that a deployment could pay, now or later. No sort and no dry run shows
 * that 32 bytes are never paid: only that none of the code which gets them can pay.
 */
final class PayableHex {
  private static final int DIGITS = 2 * Hash.BYTES;
  private static final Pattern RUN =
      Pattern.compile("(?<!\\p{XDigit})\\p{XDigit}{64}(?!\\p{XDigit})");
  private static final Pattern NO_DIGIT = Pattern.compile("\\P{XDigit}");
  private static final Pattern PROSE = Pattern.compile("[g-zG-Z]");

  private final Outlets own;
  private final boolean paysBytes;
  private final boolean paysText;
  private final Set<Hash> found = new LinkedHashSet<>();

  /** {@code imported} has each import's program, or none if that is not known for good. */
  PayableHex(Program program, List<Optional<Program>> imported) {
    own = Outlets.of(program);
    List<Program> callees = imported.stream().flatMap(Optional::stream).toList();
    List<Outlets> all = Stream.concat(Stream.of(own), callees.stream().map(Outlets::of)).toList();
    boolean isOpenEnded =
        program.direct() != null
            || callees.size() < imported.size()
            || callees.stream().anyMatch(callee -> !callee.header().imports().isEmpty())
            || all.stream().anyMatch(Outlets::meetsStrangers);
    paysBytes = isOpenEnded || all.stream().anyMatch(Outlets::pays);
    paysText = isOpenEnded || (paysBytes && all.stream().anyMatch(Outlets::decodesHex));
  }

  Set<Hash> found() {
    return found;
  }

  /** With no source, nothing shows that a constant ever had a checksum. */
  void lookInProgram(String source) {
    look(own.constants(), source.isEmpty() ? _ -> true : runsIn(source)::contains);
  }

  void lookInArgument(List<Data> parts, String typed) {
    look(parts, runsIn(typed)::contains);
  }

  private void look(Collection<Data> values, Predicate<Hash> wasHex) {
    for (Data value : values) {
      if (paysBytes && value instanceof Data.Blob(var bytes) && bytes.length() == Hash.BYTES) {
        Optional.of(Hash.read(bytes.array(), 0)).filter(wasHex).ifPresent(found::add);
      } else if (paysText && value instanceof Data.Text(String text)) {
        found.addAll(runsIn(text));
        decoded(text).ifPresent(found::add);
      }
      look(value.children(), wasHex);
    }
  }

  /** The machine skips what is no digit, and puts a 0 before an odd number of them. */
  private static Optional<Hash> decoded(String text) {
    String digits = NO_DIGIT.matcher(text).replaceAll("");
    return Optional.of(digits.length() % 2 == 0 ? digits : "0" + digits)
        .filter(it -> it.length() == DIGITS && !PROSE.matcher(text).find())
        .map(Hash::fromHex);
  }

  private static Set<Hash> runsIn(String text) {
    return RUN.matcher(text)
        .results()
        .map(run -> Hash.fromHex(run.group()))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
