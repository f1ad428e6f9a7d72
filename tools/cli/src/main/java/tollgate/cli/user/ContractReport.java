package tollgate.cli.user;

import static tollgate.cli.ReceiptText.row;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import tollgate.client.Published;
import tollgate.client.RunningContract;
import tollgate.codec.Hash;
import tollgate.protocol.Name;
import tollgate.schema.Json;

/**
 * A contract as it stands, however it was found: its terms, and what has or will replace its code.
 */
record ContractReport(TermsReport first, List<Standing> names) {
  /** What has become of one of its names. */
  record Standing(
      String label,
      List<String> rows,
      Optional<Hash> upgrade,
      Optional<TermsReport> running,
      Optional<TermsReport> posted) {
    static Standing of(Name name, Published found, Session session) {
      return new Standing(
          name.label(),
          Powers.upgradeRows("now ", found),
          found.upgrade(),
          found
              .upgrade()
              .flatMap(id -> RunningContract.upgradeOf(found, id, session.lookups()))
              .map(it -> TermsReport.of(it, session)),
          RunningContract.postedFor(found, session.lookups())
              .map(it -> TermsReport.of(it, session)));
    }

    static Standing unchecked(String label) {
      String row =
          row("unchecked", "whether the code of " + Shown.quoted(label) + " has been replaced");
      return new Standing(
          label, List.of(row), Optional.empty(), Optional.empty(), Optional.empty());
    }

    private Map<String, @Nullable Object> toJson() {
      return Json.object(
          "label",
          label,
          "upgrade",
          upgrade,
          "upgradeTerms",
          running.map(TermsReport::toJson),
          "postedTerms",
          posted.map(TermsReport::toJson));
    }
  }

  static ContractReport of(RunningContract contract, List<Standing> names, Session session) {
    TermsReport first = TermsReport.of(contract, session);
    boolean isReplaced = names.stream().anyMatch(it -> it.upgrade().isPresent());
    return new ContractReport(isReplaced ? first.replaced() : first, names);
  }

  Map<String, @Nullable Object> toJson() {
    Map<String, @Nullable Object> json = first.toJson();
    List<String> cautions = new ArrayList<>(first.powers());
    names.forEach(it -> cautions.addAll(it.rows()));
    json.put("cautions", Powers.inJson(cautions));
    if (names.size() > 1) {
      json.put("names", Json.each(names, Standing::toJson));
    } else {
      names.forEach(it -> json.putAll(it.toJson()));
    }
    return json;
  }

  String text() {
    StringJoiner lines = new StringJoiner("\n").add(first.rows());
    StringBuilder sources = new StringBuilder(first.source());
    for (Standing name : names) {
      if (names.size() > 1) {
        lines.add("\nIts name " + Shown.quoted(name.label()) + ":");
      }
      name.rows().forEach(lines::add);
      if (name.upgrade().isPresent()) {
        lines.add("\nIt has been upgraded, and its calls now go to:");
        lines.add(
            name.running()
                .map(TermsReport::rows)
                .orElse(
                    row("deployment", name.upgrade().get() + ", of which nothing more is known")));
      }
      name.running().ifPresent(it -> sources.append(it.source()));
      name.posted()
          .ifPresent(
              it -> sources.append("\n\nThe code that is posted:\n" + it.rows() + it.source()));
    }
    return lines.toString() + sources;
  }
}
