package tollgate.cli.reference;

import java.util.List;

/** A Markdown page of the reference, as it is written. */
final class Page {
  private final StringBuilder text = new StringBuilder();

  Page(String title) {
    text.append("<!-- Written from the code by tools/reference. Do not edit. -->\n");
    paragraph("# " + title);
  }

  Page heading(String title) {
    return paragraph("## " + title);
  }

  Page paragraph(String words) {
    text.append('\n').append(words).append('\n');
    return this;
  }

  Page table(List<String> header, List<List<String>> rows) {
    paragraph("| " + String.join(" | ", header) + " |\n" + "|---".repeat(header.size()) + "|");
    for (List<String> row : rows) {
      row.forEach(cell -> text.append("| ").append(cell.replace("|", "\\|")).append(' '));
      text.append("|\n");
    }
    return this;
  }

  static String code(String words) {
    return "`" + words + "`";
  }

  String text() {
    return text.toString();
  }
}
