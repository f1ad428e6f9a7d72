package tollgate.cli.user;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tollgate.cli.Failure;
import tollgate.client.Published;
import tollgate.codec.TextForm;
import tollgate.protocol.Name;

/** A method or an asset of a service, as PUBLISHER[@ID]/LABEL/MEMBER. */
record MemberName(String publisher, String label, String member) {
  /**
   * The label may have slashes. The publisher has only those of the folders that its file is in.
   */
  static MemberName parse(String text, String kind, String expected) {
    int last = text.lastIndexOf('/');
    int first = text.indexOf('/');
    while (first >= 0 && first < last && isFolder(text.substring(0, first))) {
      first = text.indexOf('/', first + 1);
    }
    if (first == last || last == text.length() - 1) {
      throw Failure.usage(Shown.quoted(text) + " is no " + kind + ". Expected: " + expected);
    }
    return new MemberName(
        text.substring(0, first), text.substring(first + 1, last), text.substring(last + 1));
  }

  private static boolean isFolder(String start) {
    return !References.isDeveloper(start)
        && !TextForm.isHex(start)
        && !TextForm.resembles(start)
        && Files.isDirectory(Path.of(start));
  }

  Published service(Target target) throws IOException {
    Published found = target.session().published(new Name(References.publisher(publisher), label));
    References.requirePin(publisher, found.deployment());
    return found;
  }
}
