package tollgate.cli.user;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import tollgate.client.PageCursor;
import tollgate.codec.Encoder;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.Data;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Type;
import tollgate.schema.RowProof;
import tollgate.schema.ServiceQuery;

/** A page of a table, as {@code state} and {@code verify} show it. */
final class RowsText {
  private RowsText() {}

  static String heading(Hash deployment, long height) {
    return "deployment " + deployment + " at height " + height;
  }

  /** Each begins with a line break. */
  static String lines(List<Data> rows, Service.Table table, Function<Type, String> assetOf) {
    StringJoiner lines = new StringJoiner("\n  ", "\n  ", "").setEmptyValue("\n  no rows");
    for (Data row : rows) {
      lines.add(
          Shown.of(row.children().getFirst(), table.key())
              + " -> "
              + Shown.of(row.children().getLast(), table.value(), assetOf));
    }
    return lines.toString();
  }

  /** It says what was asked, since no rows mean nothing without that. */
  static String of(RowProof proof, RowProof.Page page) {
    ServiceQuery.Rows query = proof.query();
    return "table %s of %s by %s, %s\n%s%s%s%s"
        .formatted(
            Shown.name(query.table()),
            Shown.quoted(proof.service().label()),
            TextForm.ADDRESS.format(proof.service().publisher()),
            heading(page.deployment(), proof.height()),
            page.more() ? "the first rows" : "all rows",
            query.under().isEmpty()
                ? ""
                : query.under().stream()
                    .map(Shown::of)
                    .collect(Collectors.joining(", ", " under key ", "")),
            query.after().map(it -> " after key " + Shown.of(it, page.table().key())).orElse(""),
            ":" + lines(page.rows(), page.table(), _ -> "its asset"));
  }

  static Optional<String> cursorAfter(List<Data> rows, boolean more, long height) {
    if (!more || rows.isEmpty()) {
      return Optional.empty();
    }
    Encoder out = new Encoder();
    rows.getLast().children().getFirst().write(out);
    return Optional.of(new PageCursor(height, HexFormat.of().formatHex(out.toArray())).toString());
  }
}
