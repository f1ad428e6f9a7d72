package tollgate.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ArchitectureTest {
  /** Each module, and those that it builds on. It may also use whatever they build on. */
  private static final String MODULES =
      """
      codec:
      crypto: codec
      host: codec
      kernel: codec
      hostile: kernel
      syntax:
      compiler: syntax kernel
      prover: compiler
      machine: kernel crypto
      runtime: machine
      protocol: kernel crypto
      merge: protocol
      state: merge runtime
      rules3: state
      schema: protocol
      consensus: crypto host
      validator: consensus rules3
      api: validator schema
      client: schema prover
      node: api client
      launch: node
      load: client hostile prover state
      sim: validator load
      bench: load
      cli: launch sim bench
      """;

  /** What a simulator drives, and what must give the same answer on every validator. */
  private static final String[] PURE =
      packages(
          Stream.of(
              "kernel",
              "machine",
              "runtime",
              "protocol",
              "merge",
              "state",
              "rules3",
              "consensus",
              "validator"));

  private static final JavaClasses CODE =
      new ClassFileImporter()
          .withImportOption(location -> !location.contains("test-classes"))
          .importPackages("tollgate");

  @Test
  void dependenciesPointOneWay() {
    Map<String, Set<String>> allowed = new LinkedHashMap<>();
    for (String line : MODULES.lines().toList()) {
      String[] names = line.split(":? |:");
      Set<String> reach = new TreeSet<>(Set.of(names[0]));
      Stream.of(names).skip(1).forEach(below -> reach.addAll(allowed.get(below)));
      allowed.put(names[0], reach);
    }
    List<String> found =
        CODE.stream().map(each -> each.getPackageName().split("\\.", -1)[1]).distinct().toList();
    assertThat(found).contains("kernel", "cli").isSubsetOf(allowed.keySet());
    allowed.keySet().retainAll(found);
    allowed.forEach(
        (module, reach) ->
            classes()
                .that()
                .resideInAPackage("tollgate." + module + "..")
                .should()
                .onlyDependOnClassesThat(
                    JavaClass.Predicates.resideInAnyPackage(packages(reach.stream()))
                        .or(JavaClass.Predicates.resideOutsideOfPackage("tollgate..")))
                .check(CODE));
  }

  /** The JDK's clients keep or scan whatever a server sends around a body. */
  @Test
  void aNodeAsksOnlyThroughTheClientsTransport() {
    noClasses()
        .that()
        .resideInAnyPackage("tollgate.node..", "tollgate.api..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.net\\.(http\\..*|.*URLConnection)|tollgate\\.(client\\.(?!http\\.)|prover|compiler|syntax).*")
        .check(CODE);
  }

  @Test
  void pureCodeHasNoSocketsFilesOrThreads() {
    noClasses()
        .that()
        .resideInAnyPackage(PURE)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "(java\\.net|java\\.nio\\.(file|channels)|io\\.netty)\\..*|java\\.io\\.(File|Random).*"
                + "|java\\.lang\\.Thread|java\\.util\\.concurrent\\.(.*Executor.*|.*Future|ForkJoin.*)")
        .check(CODE);
  }

  /**
   * These salt their hashing against chosen collisions, and never show the order of their slots.
   */
  @Test
  void onlyTwoHashTablesInPureCodeDrawASecret() {
    noClasses()
        .that()
        .resideInAnyPackage(PURE)
        .and()
        .haveNameNotMatching(".*\\.(HashIndex|SerialMap)")
        .should()
        .dependOnClassesThat()
        .haveFullyQualifiedName("java.security.SecureRandom")
        .check(CODE);
  }

  @Test
  void pureCodeHasNoClockOrChanceOfItsOwn() {
    Set<String> forbidden =
        Set.of(
            "java.lang.System.currentTimeMillis()",
            "java.lang.System.nanoTime()",
            "java.time.Instant.now()",
            "java.lang.Math.random()",
            "java.util.Random.<init>()",
            "java.util.SplittableRandom.<init>()",
            "java.util.concurrent.ThreadLocalRandom.current()");
    noClasses()
        .that()
        .resideInAnyPackage(PURE)
        .should()
        .callCodeUnitWhere(
            DescribedPredicate.describe(
                "reads a clock or draws a random number",
                call -> forbidden.contains(call.getTarget().getFullName())))
        .check(CODE);
  }

  /** A limit that outlived its attempt would fault while an activation publishes. */
  @Test
  void theMachineLimitsWorkOnlyWithinAnAttempt() {
    Set<String> limits = Set.of("allow", "within", "withLoadsUpTo");
    noClasses()
        .that()
        .resideInAPackage("tollgate.machine..")
        .and()
        .haveNameNotMatching(".*\\.(Meter|CutContext)")
        .should()
        .callCodeUnitWhere(
            DescribedPredicate.describe(
                "sets a limit on work", call -> limits.contains(call.getTarget().getName())))
        .check(CODE);
  }

  private static String[] packages(Stream<String> modules) {
    return modules.map(module -> "tollgate." + module + "..").toArray(String[]::new);
  }
}
