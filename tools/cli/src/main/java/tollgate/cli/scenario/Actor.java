package tollgate.cli.scenario;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tollgate.cli.language.Sandbox;
import tollgate.cli.language.SourceFile;
import tollgate.client.Draft;
import tollgate.client.PurseNames;
import tollgate.client.ServiceMethod;
import tollgate.client.Signatory;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.compiler.Outline;
import tollgate.crypto.PublicKey;
import tollgate.crypto.SigningKey;
import tollgate.crypto.UserKey;
import tollgate.kernel.ChannelType;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.LedgerParameter;
import tollgate.kernel.Program;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Direct;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Type;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.Movements;
import tollgate.protocol.Purse;
import tollgate.protocol.Receipt;
import tollgate.protocol.Role;
import tollgate.prover.ImportSpec;
import tollgate.prover.Imports;
import tollgate.prover.Inspection;
import tollgate.prover.Options;
import tollgate.prover.Proof;
import tollgate.schema.Terms;

/** Carries out one action. A call is the very deployment that {@code tollgate call} sends. */
final class Actor {
  private final Stage stage;
  private final Sandbox sandbox;
  private final Path scenario;
  private final List<Receipt> receipts = new ArrayList<>();
  private Outline.Named result = Outline.Named.of(Type.UNIT);

  /** Who signs for the acting party, unless its present owners do. */
  private @Nullable Signatory chosen;

  private Optional<String> lackOfAuthority = Optional.empty();

  Actor(Stage stage, Path scenario) {
    this.stage = stage;
    this.sandbox = stage.sandbox;
    this.scenario = scenario;
  }

  Outcome perform(Step.Action action) {
    long untilMs = sandbox.timeMs();
    switch (action) {
      case Step.Call call -> call(call);
      case Step.Deploy deploy -> deploy(deploy);
      case Step.Upgrade upgrade -> upgrade(upgrade);
      case Step.Wait wait -> untilMs = endOf(wait);
      case Step.KeyChange change -> change(change);
      case Step.SignedBy it -> {
        chosen = stage.keyring.signatory(it.party(), it.keys());
        return perform(it.action());
      }
    }
    if (!sandbox.runUntil(untilMs)) {
      throw new Unmet("timers go on setting timers. Wait for a shorter time");
    }
    List<Receipt> later = List.copyOf(sandbox.followUps());
    sandbox.followUps().clear();
    return action instanceof Step.Wait
        ? new Outcome(later)
        : new Outcome(receipts, later, lackOfAuthority);
  }

  /** The type of what the action returned, if its program says. */
  Outline.Named result() {
    return result;
  }

  private long endOf(Step.Wait wait) {
    long ms = Expression.valueOf(stage, wait.ms(), Type.NAT).data().size();
    long untilMs = wait.isUntil() ? ms : sandbox.timeMs() + ms;
    if (untilMs < sandbox.timeMs() || untilMs > Long.MAX_VALUE / 2) {
      throw Unmet.of("a time to come", ms + ", with the clock at " + sandbox.timeMs());
    }
    return untilMs;
  }

  private void change(Step.KeyChange change) {
    Signatory next = stage.keyring.after(change);
    boolean isProposal = change instanceof Step.Recover it && !it.finishes();
    if (isProposal) {
      chosen =
          (chosen != null ? chosen : stage.keyring.guardians(change.party())).as(Role.GUARDIANS);
    } else if (change instanceof Step.Recover) {
      chosen = (chosen != null ? chosen : next).as(Role.SUCCESSORS);
    }
    List<SigningKey> signers = List.of(stage.key(change.party()), Stage.SPONSOR);
    Intent.Builder intent =
        sandbox.intent(EmptyBlock.PROGRAM).purse(Purse.of(Stage.SPONSOR.publicKey()));
    signers.forEach(key -> intent.signer(key.publicKey()));
    sign(intent.build(), signers, Optional.of(next), EmptyBlock.PROGRAM);
    if (!isProposal && receipts.stream().anyMatch(it -> it.status() == Receipt.Status.EXECUTED)) {
      stage.keyring.onChanged(next.owners());
    }
  }

  private void sign(
      Intent drafted, List<SigningKey> parties, Optional<Signatory> next, VerifiedProgram program) {
    Intent intent = drafted;
    List<UserKey> keys = new ArrayList<>();
    if (next.isPresent()) {
      intent = next.get().succeeding(intent, List.of());
      keys.addAll(next.get().allKeys());
    }
    for (SigningKey party : parties) {
      Signatory account =
          chosen != null && chosen.name().equals(party.publicKey())
              ? chosen
              : stage.keyring.signatory(party);
      intent = account.approving(intent, List.of());
      keys.addAll(account.allKeys());
    }
    List<PublicKey> listed = intent.keys();
    keys.removeIf(it -> !listed.contains(it.publicKey()));
    lackOfAuthority = sandbox.ledger().lackOfAuthority(intent);
    if (lackOfAuthority.isEmpty()) {
      receipts.addAll(sandbox.deploy(intent, keys, program).parts());
    }
  }

  private void call(Step.Call call) {
    Signature method = stage.method(call.service(), call.method());
    Outline.Method named = stage.outline(call.service()).method(method.name());
    if (method.parameters().size() != call.arguments().size()) {
      throw new Unmet(
          call.method()
              + " takes "
              + named.parameters().stream().map(it -> it.name() + ": " + it.shown()).toList());
    }
    List<Data> arguments = new ArrayList<>();
    for (Phrase argument : call.arguments()) {
      Outline.Named type = named.parameters().get(arguments.size()).counted();
      arguments.add(Expression.valueAs(stage, argument, type).data());
    }
    result = named.result().counted();
    invoke(call.party(), call.service(), method, arguments);
  }

  private void upgrade(Step.Upgrade upgrade) {
    Signature post = stage.method(upgrade.service(), Service.UPGRADE);
    Program last = stage.service(upgrade.service()).program().program();
    Options options = Options.DEFAULT.withImports(sandbox.imports(sandbox::find));
    try {
      Proof next =
          SourceFile.read(scenario.resolveSibling(upgrade.file()))
              .proveUpgrade(
                  options,
                  birthOf(upgrade.service())
                      .orElseThrow(() -> new Expression.Ended(upgrade.service())),
                  last);
      Data code = new Data.Blob(Bytes.wrap(next.program().bytes()));
      invoke(upgrade.party(), upgrade.service(), post, List.of(code));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Empty once the service has gone. */
  private Optional<Terms> birthOf(String service) {
    return sandbox
        .ledger()
        .intent(stage.service(service).pinned().pin())
        .map(it -> new Terms(it, sandbox.ledger().storedProgram(it.program()).orElseThrow()));
  }

  private void invoke(String party, String service, Signature method, List<Data> arguments) {
    Import pinned = stage.service(service).pinned();
    VerifiedProgram program =
        stage.once(
            List.of(stage.service(service).program().hash(), method.name()),
            VerifiedProgram.class,
            () -> new ServiceMethod(pinned, method).program());

    List<Data> all = new ArrayList<>(arguments);
    // A call to a service that has ended is refused, whatever it draws.
    Function<Type, Hash> assetOf =
        type -> birthOf(service).map(it -> it.assetOf(type)).orElse(Movements.TOKEN);
    all.addAll(ServiceMethod.assets(method, assetOf).values());
    send(party, program, all, List.of(pinned), new LinkedHashMap<>());
  }

  private void deploy(Step.Deploy deploy) {
    Map<String, Phrase> unused = new LinkedHashMap<>(deploy.given());
    Function<ImportSpec, Optional<Sandbox.Published>> named =
        spec ->
            Optional.ofNullable(deploy.given().get(spec.name()))
                .map(it -> stage.service(it.text()));
    Proof proof =
        stage.once(
            List.of(deploy, sandbox.published().stream().map(it -> it.program().hash()).toList()),
            Proof.class,
            () -> prove(deploy.file(), spec -> named.apply(spec).or(() -> sandbox.find(spec))));
    Direct direct = proof.program().program().direct();
    List<Data> arguments = new ArrayList<>();
    for (Header.Parameter parameter : proof.program().program().header().parameters()) {
      Phrase given = unused.remove(parameter.name());
      if (given == null && !(direct == null && LedgerParameter.is(parameter))) {
        throw new Unmet(deploy.file() + " needs `with " + parameter.name() + " = ...`");
      }
      Outline.Named type =
          direct == null ? null : Inspection.parameter(proof.program().program(), arguments.size());
      arguments.add(
          given == null ? LedgerParameter.LEFT_OUT : Expression.valueAs(stage, given, type).data());
    }
    List<Import> imports = new ArrayList<>();
    Map<String, Program> imported = new LinkedHashMap<>();
    for (ImportSpec spec : proof.imports()) {
      unused.remove(spec.name());
      String label = spec.label(arguments);
      Sandbox.Published found =
          named
              .apply(spec)
              .or(() -> sandbox.find(label::equals))
              .orElseThrow(() -> new Unmet("nothing has published \"" + label + "\" yet"));
      imports.add(found.pinned());
      imported.put(spec.name(), found.program().program());
    }
    Program program = proof.program().program();
    result =
        Inspection.result(
            program, program.source(), it -> Objects.requireNonNull(imported.get(it)));
    send(deploy.party(), proof.program(), arguments, imports, unused);
  }

  private Proof prove(String file, Function<ImportSpec, Optional<Sandbox.Published>> find) {
    Imports imports =
        sandbox
            .imports(find)
            .withOpenNames(name -> Optional.of(new ChannelType(sandbox.ledger().openShapes(name))));
    try {
      return SourceFile.prove(
          scenario.resolveSibling(file), Options.DEFAULT.acceptingTolls().withImports(imports));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void send(
      String party,
      VerifiedProgram program,
      List<Data> arguments,
      List<Import> imports,
      Map<String, Phrase> owners) {
    Header header = program.program().header();
    Intent.Builder intent = sandbox.intent(program).arguments(arguments);
    imports.forEach(intent::importing);
    Set<SigningKey> signers = new LinkedHashSet<>(List.of(stage.key(party)));
    Set<String> unused = new LinkedHashSet<>(owners.keySet());
    boolean isSponsored =
        header.draws().stream()
            .noneMatch(it -> header.purses().get(it.purse()).equals(Draft.PAYER));
    Function<String, Purse> purses =
        name -> {
          unused.remove(name);
          Phrase owner = owners.get(name);
          SigningKey key =
              owner != null
                  ? stage.key(owner.text())
                  : isSponsored && name.equals(Draft.PAYER) ? Stage.SPONSOR : stage.key(party);
          signers.add(key);
          return Purse.of(key.publicKey());
        };
    header.purses().forEach(name -> intent.purse(PurseNames.resolve(name, program, purses)));
    if (!unused.isEmpty()) {
      throw new Unmet("the program has no parameter, purse or import " + String.join(", ", unused));
    }
    signers.forEach(key -> intent.signer(key.publicKey()));
    Intent built = intent.build();
    PurseNames.requireMeant(program.program(), built, owners.keySet());
    sign(built, List.copyOf(signers), Optional.empty(), program);
  }
}
