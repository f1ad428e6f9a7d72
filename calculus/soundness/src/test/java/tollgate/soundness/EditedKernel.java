package tollgate.soundness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * Loads a copy of the kernel that is compiled from edited source, so the real one has no switch.
 */
final class EditedKernel extends ClassLoader {
  private static final Path SOURCES = Path.of(System.getProperty("tollgate.root"), "calculus");

  private final Path compiled;
  private String prefix = "";
  private String entry = "";

  /** Edits and compiles a file such as {@code kernel/Shape.java}. A space is any white space. */
  EditedKernel(String file, String sound, String weak, Path scratch) throws IOException {
    super(EditedKernel.class.getClassLoader());
    compiled = scratch;
    String source =
        Files.readString(
            SOURCES.resolve(file.replaceFirst("^\\w+", "$0/src/main/java/tollgate/$0")));
    String rule =
        Arrays.stream(sound.split(" ")).map(Pattern::quote).collect(Collectors.joining("\\s+"));
    String edited = source.replaceAll(rule, Matcher.quoteReplacement(weak));
    assertThat(edited).as("the rule's text is in %s", file).isNotEqualTo(source);
    Path copy = Files.writeString(scratch.resolve(Path.of(file).getFileName()), edited);
    String[] options = {"-proc:none", "-d", scratch.toString(), copy.toString()};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, options)).isZero();
  }

  /** An instance of a copy of the entry class, which sees copies of the classes under a prefix. */
  @SuppressWarnings("unchecked") // The copy implements the same JDK interface as the original.
  <T> T create(Class<? extends T> entry, String prefix) throws ReflectiveOperationException {
    this.entry = entry.getName();
    this.prefix = prefix;
    return (T) loadClass(entry.getName()).getConstructor().newInstance();
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith(prefix) && !name.equals(entry)) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    String resource = name.replace('.', '/') + ".class";
    Path edited = compiled.resolve(resource);
    try (InputStream in =
        Files.exists(edited)
            ? Files.newInputStream(edited)
            : getParent().getResourceAsStream(resource)) {
      byte[] bytes = in.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
