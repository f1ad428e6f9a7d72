package tollgate.client;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.TextForm;
import tollgate.crypto.Domain;
import tollgate.crypto.PublicKey;
import tollgate.crypto.UserKey;
import tollgate.kernel.Data;
import tollgate.kernel.Header;
import tollgate.kernel.LedgerParameter;
import tollgate.kernel.Sort;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Call;
import tollgate.protocol.Deployment;
import tollgate.protocol.EmptyBlock;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.Owners;
import tollgate.protocol.Purse;
import tollgate.protocol.Role;
import tollgate.protocol.Window;
import tollgate.prover.Unproved;
import tollgate.schema.WholeText;

/**
 * One call of a proved program, filled in by the names that its source declares. Whatever does not
 * fit the program throws {@link MalformedException}.
 */
public final class Draft {
  public static final String PAYER = "payer";
  public static final long LIFETIME_MS = 60_000;

  private static final SecureRandom NONCES = new SecureRandom();

  private final Domain network;
  private final VerifiedProgram program;
  private final Header header;
  private final Map<String, Data> arguments = new HashMap<>();
  private final Map<String, Purse> purses = new HashMap<>();
  private final Map<String, Import> imports = new HashMap<>();
  private final List<PublicKey> signers = new ArrayList<>();
  private final List<UserKey> keys = new ArrayList<>();
  private final List<UserKey> funders = new ArrayList<>();
  private final List<Signatory> accounts = new ArrayList<>();
  private final List<PublicKey> willing = new ArrayList<>();
  private @Nullable Signatory change;
  private final List<Published> known = new ArrayList<>();
  private @Nullable Window window;
  private OptionalLong nonce = OptionalLong.empty();
  private OptionalLong supply = OptionalLong.empty();
  private OptionalLong ceiling = OptionalLong.empty();
  private boolean hasNoCeiling;
  private Optional<Unproved> objection = Optional.empty();
  private boolean allowsFaults;
  private boolean keepsGuardians;

  public Draft(Domain network, VerifiedProgram program) {
    this.network = network;
    this.program = program;
    this.header = program.program().header();
    header.parameters().stream()
        .filter(it -> program.program().direct() == null && LedgerParameter.is(it))
        .forEach(parameter -> arguments.put(parameter.name(), LedgerParameter.LEFT_OUT));
  }

  /**
   * Adds a signer whose key is at hand. The first signer is the caller. One who pays for another's
   * call gives only fuel and deposit, as with {@link Deployment#sponsoredBy}.
   */
  public Draft signedBy(UserKey key) {
    keys.add(key);
    return coSigner(key.publicKey());
  }

  /** Adds an account as a signer. Those of its keys that are at hand sign now. */
  public Draft signedBy(Signatory account) {
    accounts.add(account);
    keys.addAll(account.allKeys());
    return coSigner(account.name());
  }

  /** Chooses an owner who will sign later, for an account whose keys at hand are too few. */
  public Draft approver(PublicKey owner) {
    willing.add(owner);
    return this;
  }

  /**
   * Replaces an account's owners, from the next cut on. Each new key must sign too, as with {@link
   * Deployment#signedBy}.
   */
  public static Draft replacingOwners(Domain network, Signatory account, Owners next) {
    return replacingOwners(network, account, new Signatory(next, List.of()));
  }

  /** The same, where the new keys that are at hand sign now. */
  public static Draft replacingOwners(Domain network, Signatory account, Signatory next) {
    Draft draft = new Draft(network, EmptyBlock.PROGRAM).signedBy(account);
    draft.keys.addAll(next.allKeys());
    draft.change = next;
    return draft;
  }

  /**
   * Lets an account's guardians outlive a replacement of its owners. Look at them first, since a
   * leaked key may have named them. To dismiss them, use {@link Owners#withoutGuardians}.
   */
  public Draft keepingGuardians() {
    keepsGuardians = true;
    return this;
  }

  /**
   * Proposes new owners, from {@link Owners#recoveredBy}. Another than the account must pay: name
   * its purse.
   *
   * @param guardians those at hand, each a key or an account
   */
  public static Draft proposingOwners(
      Domain network, Owners present, List<Signatory> guardians, Signatory next) {
    return replacingOwners(
        network,
        Signatory.of(Signatory.asSeenByGuardians(present), guardians).as(Role.GUARDIANS),
        next);
  }

  /** Makes those its owners, once the delay is over. */
  public static Draft finishingRecovery(Domain network, Signatory next) {
    return replacingOwners(network, next.as(Role.SUCCESSORS), next);
  }

  /** Adds a sponsor who also agrees to what the program draws from their purses. */
  public Draft fundedBy(UserKey key) {
    funders.add(key);
    return coSigner(key.publicKey());
  }

  /** Adds a signer who will sign later, with {@link Deployment#signedBy}. */
  public Draft coSigner(PublicKey key) {
    signers.add(key);
    return this;
  }

  /**
   * A plain program's {@link LedgerParameter} may be left out, or given though undeclared. Every
   * other must be given.
   */
  public Draft argument(String name, Data value) {
    boolean isObsolete = program.program().direct() == null && LedgerParameter.isNamed(name);
    arguments.put(
        isObsolete ? name : declared("parameter", name, parameterNames()),
        WholeText.checked(value));
    return this;
  }

  /** Gives a purse's address. Bare bytes may hold a slip or a public key, so none are taken. */
  public Draft argument(String name, Purse payee) {
    return argument(name, address(payee));
  }

  public Draft argument(String name, long number) {
    return argument(name, new Data.Int(number));
  }

  /** For a parameter of sort Address, the text must be a {@code tg1…} whose checksum holds. */
  public Draft argument(String name, String text) {
    return header.parameters().stream()
            .anyMatch(it -> it.name().equals(name) && it.sort() == Sort.Basic.ADDRESS)
        ? argument(name, address(text))
        : argument(name, new Data.Text(text));
  }

  /** A {@code tg1…} as a value, for a list or a map. A slip or a public key is refused. */
  public static Data address(String text) {
    return valueOf(TextForm.ADDRESS.parse(text));
  }

  /** An asset's id as a value. */
  public static Data asset(Hash id) {
    return valueOf(id);
  }

  /** One that is bound to a program is refused: give the program too. */
  public static Data address(Purse payee) {
    if (payee.policy().program() != null) {
      throw new MalformedException(
          "that purse is bound to a program. If that has an import, the purse's key alone can take all that it holds. Give Draft.address the program too, or give the purse's tg1… to pay it unchecked");
    }
    WholeText.checked(payee.label());
    return valueOf(payee.address());
  }

  /**
   * A purse that is bound to a program. Earlier releases bound some to ones with imports, which are
   * refused.
   */
  public static Data address(Purse payee, VerifiedProgram only) {
    if (!payee.policy().onlyFor(only).equals(payee.policy())) {
      throw new MalformedException("that purse is not bound to that program");
    }
    WholeText.checked(payee.label());
    return valueOf(payee.address());
  }

  /** A purse that is left out, {@link #PAYER} included, is the caller's main purse. */
  public Draft purse(String name, Purse purse) {
    WholeText.checked(purse.label());
    purses.put(declared("purse", name, header.purses()), purse);
    return this;
  }

  public Draft importing(String name, Import published) {
    WholeText.checked(published.name().label());
    imports.put(declared("import", name, importNames()), published);
    return this;
  }

  /**
   * Lets the checks see the code of the imports that are pinned to this. Without it, a program
   * whose safety depends on that code is refused. So is any, if that code has a flaw.
   */
  public Draft against(Published imported) {
    known.add(imported);
    return this;
  }

  /** Notes what a review has found in the contracts that it reaches. */
  Draft despite(Optional<Unproved> found) {
    objection = found;
    return this;
  }

  /** Left out, the window opens now and lasts {@link #LIFETIME_MS}. */
  public Draft window(Window value) {
    window = value;
    return this;
  }

  /**
   * A window that opens now. Co-signers can have 30 days. Past ten minutes the payer puts up a
   * deposit, and the network must have reached rules 4.
   */
  public Draft validFor(Duration lifetime) {
    return window(Window.starting(System.currentTimeMillis(), lifetime.toMillis()));
  }

  /**
   * Left out, it is random. With the same nonce and {@link #window}, a draft that is built again
   * has the same id, and so runs at most once. If an account's keys have changed, it has another
   * id, and {@link Client#submit} ends with the first one's receipt.
   */
  public Draft nonce(long value) {
    nonce = OptionalLong.of(value);
    return this;
  }

  /**
   * The network's tokens, as in any checkpoint's {@code supply().genesis()}. Left out, a program's
   * arithmetic must hold for the most that a network can have.
   */
  public Draft supply(long tokens) {
    supply = OptionalLong.of(tokens);
    return this;
  }

  /**
   * The most that the paying purse puts up: fuel, draws and deposit together. The ledger refuses a
   * deployment that asks for more. The network must have reached rules 8. Left out, a call whose
   * sponsor gives only fuel and deposit has {@link Deployment#SPONSORED_TOKENS}.
   */
  public Draft ceiling(long tokens) {
    ceiling = OptionalLong.of(tokens);
    hasNoCeiling = false;
    return this;
  }

  /** For a network before rules 8. Nothing then bounds what a sponsor puts up. */
  public Draft withoutCeiling() {
    ceiling = OptionalLong.empty();
    hasNoCeiling = true;
    return this;
  }

  /**
   * Applies the checks of {@link #build} to a deployment that was written elsewhere.
   *
   * @param imported as for {@link #against}
   * @return the same deployment, which co-signers can now sign
   */
  public static Deployment checked(Deployment received, Published... imported) {
    return CallChecks.passed(received, OptionalLong.empty(), List.of(imported));
  }

  /** The same, on a network with that {@link #supply}. */
  public static Deployment checked(Deployment received, long supply, Published... imported) {
    return CallChecks.passed(received, OptionalLong.of(supply), List.of(imported));
  }

  /** Signs what the checks on plain contracts refuse, as {@code deploy --allow-faults} does. */
  public Draft allowingFaults() {
    allowsFaults = true;
    return this;
  }

  /** A checked deployment with its program attached, signed with the keys at hand. */
  public Deployment build() {
    if (signers.isEmpty()) {
      throw new MalformedException("a deployment needs a signer");
    }
    Window valid =
        window == null ? Window.starting(System.currentTimeMillis(), LIFETIME_MS) : window;
    Intent.Builder builder =
        Intent.builder(network, program.hash(), valid, nonce.orElseGet(NONCES::nextLong));
    signers.forEach(builder::signer);
    for (String name : header.purses()) {
      Purse purse = purseFor(name);
      builder.purse(purse);
      if (purse.policy().threshold() == purse.policy().keys().size()) {
        purse.policy().keys().forEach(builder::signer);
      }
    }
    given("import", importNames(), imports).forEach(builder::importing);
    Intent intent = builder.arguments(given("parameter", parameterNames(), arguments)).build();
    if (change != null) {
      requireChoiceOfGuardians(accounts.getFirst(), change.owners());
      intent = change.succeeding(intent, willing);
    }
    for (Signatory account : accounts) {
      intent = account.approving(intent, willing);
    }
    if (ceiling.isPresent()) {
      intent = intent.withCeiling(ceiling.getAsLong());
    } else if (!hasNoCeiling && awaitsOnlyFuel(intent)) {
      intent = intent.withCeiling(Deployment.SPONSORED_TOKENS);
    }
    PurseNames.requireMeant(program.program(), intent, purses.keySet());
    Call call = Call.of(intent, program).orThrow();
    if (!allowsFaults) {
      objection.ifPresent(CallChecks::refuse);
      CallChecks.require(call, supply, known);
    }
    Deployment deployment = Deployment.unsigned(intent).withProgram(Bytes.wrap(program.bytes()));
    List<PublicKey> deploymentKeys = intent.keys();
    // A key that signs for the caller may pay its fuel too. It is then more than a sponsor.
    List<UserKey> funding = new ArrayList<>(funders);
    for (Signatory account : accounts) {
      if (account.name().equals(intent.signers().getFirst()) && awaitsOnlyFuel(intent)) {
        account.allKeys().stream()
            .filter(it -> deploymentKeys.contains(it.publicKey()))
            .forEach(funding::add);
      }
    }
    for (UserKey key : keys) {
      boolean isFunder = funding.stream().anyMatch(it -> it.publicKey().equals(key.publicKey()));
      deployment =
          intent.keys().contains(key.publicKey()) && !isFunder
              ? deployment.signedBy(key)
              : deployment;
    }
    for (UserKey key : funding) {
      deployment = deployment.fundedBy(key);
    }
    var _ = Deployment.read(deployment.toBytes()).orThrow();
    return nonce.isPresent() ? deployment.repeatable() : deployment;
  }

  private void requireChoiceOfGuardians(Signatory account, Owners next) {
    if (!keepsGuardians
        && account.role() == Role.OWNERS
        && next.guardians().filter(it -> it.serial() < next.version()).isPresent()
        && !next.keys().equals(account.owners().keys())) {
      throw new MalformedException(
          "the account has guardians, who could take it from its new owners. Call keepingGuardians(), or give the next owners withoutGuardians()");
    }
  }

  /** Whether someone other than the caller pays, and has not agreed to more than that. */
  private boolean awaitsOnlyFuel(Intent intent) {
    Purse payer = intent.purses().getFirst();
    List<PublicKey> owners = payer.policy().keys();
    return !owners.contains(intent.signers().getFirst())
        && funders.stream().noneMatch(it -> owners.contains(it.publicKey()))
        && header.draws().stream().noneMatch(it -> intent.purses().get(it.purse()).equals(payer));
  }

  private static Data valueOf(Hash address) {
    return new Data.Blob(Bytes.wrap(address.toBytes()));
  }

  private Purse purseFor(String name) {
    Purse given = purses.get(name);
    if (given != null) {
      return given;
    }
    Purse callers = Purse.of(signers.getFirst());
    return PurseNames.resolve(name, program, plain -> purses.getOrDefault(plain, callers));
  }

  private List<String> parameterNames() {
    return header.parameters().stream().map(Header.Parameter::name).toList();
  }

  private List<String> importNames() {
    return header.imports().stream().map(Header.Import::name).toList();
  }

  private static String declared(String kind, String name, List<String> names) {
    if (!names.contains(name)) {
      String known = names.isEmpty() ? "none" : String.join(", ", names);
      throw new MalformedException("the program has no " + kind + " " + name + ". It has " + known);
    }
    return name;
  }

  private static <T> List<T> given(String kind, List<String> names, Map<String, T> values) {
    List<String> missing = names.stream().filter(name -> !values.containsKey(name)).toList();
    if (!missing.isEmpty()) {
      throw new MalformedException("no value is given for " + kind + " " + missing.getFirst());
    }
    return names.stream().map(values::get).toList();
  }
}
