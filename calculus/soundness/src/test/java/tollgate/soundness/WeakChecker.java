package tollgate.soundness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;
import tollgate.soundness.Judge.Objection;

/**
 * Loads a copy of the checker that is compiled from edited source, so the real one has no switch.
 */
final class WeakChecker extends ClassLoader {
  private static final String PACKAGE = "tollgate.kernel.check.";
  private static final Path SOURCES =
      Path.of(
          System.getProperty("tollgate.root"),
          "calculus/kernel/src/main/java/tollgate/kernel/check");

  private final Path compiled;

  private WeakChecker(Path compiled) {
    super(WeakChecker.class.getClassLoader());
    this.compiled = compiled;
  }

  @SuppressWarnings("unchecked") // The copy of Judge implements the same interface as the original.
  static Function<byte[], Optional<Objection>> with(Weakening weakening, Path scratch)
      throws IOException, ReflectiveOperationException {
    String file = weakening.className + ".java";
    String source = Files.readString(SOURCES.resolve(file));
    String sound =
        Arrays.stream(weakening.sound.split(" "))
            .map(Pattern::quote)
            .collect(Collectors.joining("\\s+"));
    String edited = source.replaceAll(sound, Matcher.quoteReplacement(weakening.weak));
    assertThat(edited).as("the rule's text is in %s", file).isNotEqualTo(source);
    String path = Files.writeString(scratch.resolve(file), edited).toString();
    String[] options = {"-proc:none", "-d", scratch.toString(), path};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, options)).isZero();
    Class<?> judge = new WeakChecker(scratch).loadClass(Judge.class.getName());
    return (Function<byte[], Optional<Objection>>) judge.getConstructor().newInstance();
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith(PACKAGE) && !name.equals(Judge.class.getName())) {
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
