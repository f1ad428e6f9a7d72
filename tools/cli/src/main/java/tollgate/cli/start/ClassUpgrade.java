package tollgate.cli.start;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Gives a jar's classes stack maps and the format of Java 8, and leaves their code alone. Picocli
 * is compiled for Java 5, and the start cache takes no class that old.
 */
public final class ClassUpgrade {
  private static final ClassFileVersion JAVA_8 = ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0);

  // Stack maps are made for each body that is written anew.
  private static final ClassTransform UPGRADE =
      ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)
          .andThen((to, part) -> to.with(part instanceof ClassFileVersion ? JAVA_8 : part));

  private ClassUpgrade() {}

  /** Rewrites one jar, which must also be on the class path. */
  public static void main(String[] args) throws IOException {
    ClassFile format = ClassFile.of();
    try (FileSystem jar = FileSystems.newFileSystem(Path.of(args[0]));
        Stream<Path> files = Files.walk(jar.getPath("/"))) {
      for (Path file : files.filter(ClassUpgrade::isPlainClass).toList()) {
        Files.write(file, format.transformClass(format.parse(file), UPGRADE));
      }
    }
  }

  private static boolean isPlainClass(Path file) {
    return file.toString().endsWith(".class") && !file.startsWith("/META-INF");
  }
}
