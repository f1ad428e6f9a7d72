package tollgate.compiler;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import tollgate.kernel.ProgramCodec;
import tollgate.syntax.service.ServiceParser;

class DiagnosticsTest {
  /** {@code -Dtollgate.update} rewrites the file, whose diff is then to be read. */
  @Test
  void eachSourceGetsAllItsErrors() throws IOException {
    StringBuilder found = new StringBuilder();
    for (Sources.Story story : Sources.stories()) {
      found.append(story.title()).append('\n').append(story.source()).append("\n--\n");
      if (Sources.compile(story.source()) instanceof Compilation.Failed(var errors)) {
        errors.forEach(it -> found.append(it).append('\n'));
      }
    }
    if (System.getProperty("tollgate.update") != null) {
      Files.writeString(Sources.STORIES, found);
    }
    assertThat(found.toString()).isEqualTo(Files.readString(Sources.STORIES));
  }

  @Test
  void lineEndingsAndAByteOrderMarkChangeNothing() throws IOException {
    for (String text : Sources.examples()) {
      assertThat(bytesOf("\uFEFF" + text.replace("\n", "\r\n"))).isEqualTo(bytesOf(text));
    }
  }

  private static byte[] bytesOf(String text) {
    assertThat(ServiceParser.recognizes(text)).as(text).isTrue();
    Compilation compiled = Sources.compile(text);
    assertThat(compiled).as(text).isInstanceOf(Compilation.Compiled.class);
    return ProgramCodec.encode(((Compilation.Compiled) compiled).program());
  }

  @Test
  void plainProgramsMayUseTheNewWords() {
    assertThat(
            List.of(
                "new atomic in { match atomic { _ => Nil } }",
                "new atomic in { publish atomic as \"service\" }",
                "import service\nservice!(1)"))
        .noneMatch(ServiceParser::recognizes);
  }
}
