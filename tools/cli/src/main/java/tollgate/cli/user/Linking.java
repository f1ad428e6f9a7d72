package tollgate.cli.user;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tollgate.cli.Failure;
import tollgate.cli.Pairs;
import tollgate.cli.language.Arguments;
import tollgate.cli.language.ProofOptions;
import tollgate.client.Draft;
import tollgate.client.PinnedImports;
import tollgate.client.Published;
import tollgate.client.ValidatorApi;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Program;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Call;
import tollgate.protocol.Import;
import tollgate.protocol.Name;
import tollgate.prover.ImportSpec;
import tollgate.prover.Imports;
import tollgate.prover.Prover;
import tollgate.schema.TextFile;

/** Proves a program against the names that are on a network, and pins the ones that it imports. */
final class Linking {
  @Mixin ArgumentOptions arguments;

  @Option(
      names = "--import",
      paramLabel = "NAME=PUBLISHER[@ID]",
      description = {
        "Whose name an import means. Default: the caller's.",
        "ID pins the deployment that published it. Default: the present one."
      },
      parameterConsumer = Pairs.class)
  Map<String, String> publishers = new LinkedHashMap<>();

  @Mixin ProofOptions proving;

  @Mixin FuelLimit fuel;

  private final Map<Name, Published> names = new HashMap<>();

  /** With no network, open names are taken to be unused, and each import must name its source. */
  BuiltProgram load(Path file, Target target, @Nullable Hash caller) throws IOException {
    Function<ImportSpec, Optional<Published>> published =
        once(spec -> lookUp(spec, file, target, caller));
    Function<ImportSpec, Optional<Published>> behindFile =
        once(spec -> serviceBehind(spec, file, target, caller));
    Imports onNetwork =
        Imports.NONE
            .orLookup(spec -> published.apply(spec).map(Published::type))
            .withPublishers(
                spec ->
                    published
                        .apply(spec)
                        .or(() -> behindFile.apply(spec))
                        .flatMap(Published::running))
            .withOpenNames(once(name -> typeBy(target, each -> each.openName(name))))
            .withRegistry(once(uri -> typeBy(target, each -> each.registered(uri))));
    BuiltProgram built =
        BuiltProgram.load(file, proving.with(target.isGiven() ? onNetwork : Imports.NONE));
    for (String name : publishers.keySet()) {
      if (built.imports().stream().noneMatch(each -> each.name().equals(name))) {
        throw Failure.of("bad-arguments", "the program has no import " + name);
      }
    }
    return built;
  }

  void addTo(Draft draft, BuiltProgram built, Target target, Hash caller, Recipients recipients)
      throws IOException {
    arguments.addTo(draft, Arguments.of(built.program().program()), recipients, target);
    for (BuiltProgram.Label label : built.imports()) {
      Name name = nameOf(label, caller);
      Optional<Hash> given = References.pin(publishers.getOrDefault(label.name(), ""));
      Hash pin = given.isPresent() ? given.get() : pinOf(label, name, target);
      draft.importing(label.name(), new Import(name, pin));
    }
  }

  /**
   * The powers over a contract that is about to be called. One that is pinned by hand takes a
   * look-up.
   */
  List<String> powersOver(Import wanted, boolean mayLookUp, Target target) throws IOException {
    Optional<Published> found = pinned(wanted, mayLookUp, target);
    return found.isPresent()
        ? Powers.over(wanted.name().label(), found.get(), target.session())
        : List.of();
  }

  /** By index, the programs of those imports that --import names and the network has. */
  Map<Integer, VerifiedProgram> imported(BuiltProgram built, Target target) throws IOException {
    Map<Integer, Published> found = new HashMap<>();
    List<String> declared = built.header().imports().stream().map(it -> it.name()).toList();
    for (BuiltProgram.Label label : built.imports()) {
      String given = publishers.get(label.name());
      if (given != null && target.isGiven()) {
        Name name = nameOf(label, null);
        TollProbe.published(name, target.session())
            .map(it -> names.computeIfAbsent(name, _ -> it))
            .filter(it -> References.pin(given).map(it.deployment()::equals).orElse(true))
            .ifPresent(it -> found.put(declared.indexOf(label.name()), it));
      }
    }
    return new PinnedImports(found).programs();
  }

  /** The hexadecimal in a call's source and arguments that it could pay. */
  Set<Hash> payableHex(Call call, Path file) throws IOException {
    Program program = call.program().program();
    List<Optional<Program>> imported =
        call.intent().imports().stream()
            .map(
                each ->
                    Optional.ofNullable(names.get(each.name()))
                        .filter(
                            it ->
                                it.deployment().equals(each.pin())
                                    && !it.type().isUpgradable()
                                    && it.upgradable().isEmpty())
                        .flatMap(Published::program)
                        .map(VerifiedProgram::program))
            .toList();
    PayableHex hex = new PayableHex(program, imported);
    boolean isLeftOut =
        program.source().isEmpty() && !file.toString().endsWith(BuiltProgram.EXTENSION);
    hex.lookInProgram(isLeftOut ? TextFile.read(file) : program.source());
    arguments.showTo(hex, program, call.instance().arguments());
    return hex.found();
  }

  private Hash pinOf(BuiltProgram.Label label, Name name, Target target) throws IOException {
    try {
      return published(name, target).deployment();
    } catch (Failure failure) {
      throw publishers.containsKey(label.name())
          ? failure
          : failure.explained("If it is another's, add: --import " + label.name() + "=PUBLISHER");
    }
  }

  private Name nameOf(BuiltProgram.Label label, @Nullable Hash caller) throws IOException {
    String given = publishers.get(label.name());
    Hash publisher = given == null ? caller : References.publisher(given);
    if (publisher == null) {
      throw Failure.usage("say whose name it is: --import " + label.name() + "=PUBLISHER");
    }
    String suffix = label.suffix();
    return new Name(publisher, label.label() + (suffix == null ? "" : arguments.text(suffix)));
  }

  private Optional<Published> lookUp(
      ImportSpec spec, Path file, Target target, @Nullable Hash caller) throws IOException {
    return spec.file() != null
        ? Optional.empty()
        : Optional.of(published(nameOf(spec, file, caller), target));
  }

  /** The service that a {@code from} file stands for, if this command is to pin the present one. */
  private Optional<Published> serviceBehind(
      ImportSpec spec, Path file, Target target, @Nullable Hash caller) throws IOException {
    boolean isPinned = References.pin(publishers.getOrDefault(spec.name(), "")).isPresent();
    if (caller == null || isPinned) {
      return Optional.empty();
    }
    Name name = nameOf(spec, file, caller);
    return TollProbe.published(name, target.session())
        .filter(it -> it.running().map(code -> code.program().service()).isPresent())
        .map(it -> names.computeIfAbsent(name, _ -> it));
  }

  Map<Name, Published> lookedUp() {
    return Map.copyOf(names);
  }

  private Optional<Published> pinned(Import wanted, boolean mayLookUp, Target target)
      throws IOException {
    if (!names.containsKey(wanted.name()) && mayLookUp) {
      TollProbe.published(wanted.name(), target.session())
          .ifPresent(it -> names.put(wanted.name(), it));
    }
    return Optional.ofNullable(names.get(wanted.name()))
        .filter(it -> it.deployment().equals(wanted.pin()));
  }

  private Name nameOf(ImportSpec spec, Path file, @Nullable Hash caller) throws IOException {
    List<String> parameters = Prover.parameterNames(TextFile.read(file));
    return nameOf(BuiltProgram.Label.of(spec, parameters), caller);
  }

  /** Asked once, so that the pin is that of the code which the proof was made against. */
  private Published published(Name name, Target target) throws IOException {
    return names.computeIfAbsent(name, target.session()::published);
  }

  private static Optional<ChannelType> typeBy(
      Target target, Function<ValidatorApi, CompletableFuture<Optional<ChannelType>>> question)
      throws IOException {
    return Session.await(target.session().client().borneOut(question, Function.identity()));
  }

  private interface Lookup<K, V> {
    Optional<V> find(K key) throws IOException;
  }

  /** The prover asks again at each pass, and must hear the same. */
  private static <K, V> Function<K, Optional<V>> once(Lookup<K, V> lookup) {
    Map<K, Optional<V>> found = new HashMap<>();
    Function<K, Optional<V>> unchecked =
        key -> {
          try {
            return lookup.find(key);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    return key -> found.computeIfAbsent(key, unchecked);
  }
}
