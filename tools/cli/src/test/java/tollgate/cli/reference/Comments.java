package tollgate.cli.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.source.tree.ClassTree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.TreePathScanner;
import com.sun.source.util.Trees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import javax.tools.JavaCompiler;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;

/** The Javadoc of the types and fields in one source file, as Markdown. */
final class Comments {
  private static final Path ROOT = Path.of(System.getProperty("tollgate.root"));
  private static final Pattern MODULE = Pattern.compile("<module>(.*)</module>");

  private final Map<String, String> byName = new HashMap<>();

  Comments(Class<?> type) {
    JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    try (StandardJavaFileManager files = compiler.getStandardFileManager(null, null, UTF_8)) {
      var source = files.getJavaFileObjects(sourceOf(type.getNestHost()));
      JavacTask task = (JavacTask) compiler.getTask(null, files, null, null, null, source);
      new Reader().scan(task.parse().iterator().next(), Trees.instance(task));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  String on(String member) {
    return Objects.requireNonNullElse(byName.get(member), "")
        .replaceFirst("(?s)\n\\s*@.*", "")
        .replaceAll("\\s+", " ")
        .replaceAll("\\{@\\w+ #?([^}]*)}", "`$1`")
        .strip();
  }

  private static Path sourceOf(Class<?> type) throws IOException {
    String file = "/src/main/java/" + type.getName().replace('.', '/') + ".java";
    return MODULE
        .matcher(Files.readString(ROOT.resolve("pom.xml")))
        .results()
        .map(module -> ROOT.resolve(module.group(1) + file))
        .filter(Files::exists)
        .findFirst()
        .orElseThrow();
  }

  private final class Reader extends TreePathScanner<Void, Trees> {
    @Override
    public Void visitClass(ClassTree tree, Trees trees) {
      byName.putIfAbsent(tree.getSimpleName().toString(), trees.getDocComment(getCurrentPath()));
      return super.visitClass(tree, trees);
    }

    @Override
    public Void visitVariable(VariableTree tree, Trees trees) {
      byName.putIfAbsent(tree.getName().toString(), trees.getDocComment(getCurrentPath()));
      return null;
    }
  }
}
