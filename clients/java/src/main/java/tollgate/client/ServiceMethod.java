package tollgate.client;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.crypto.Domain;
import tollgate.kernel.Data;
import tollgate.kernel.check.Refused;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Field;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Signature;
import tollgate.kernel.service.Type;
import tollgate.protocol.Import;
import tollgate.protocol.Movements;
import tollgate.protocol.Name;
import tollgate.prover.Unproved;
import tollgate.schema.CallProgram;
import tollgate.schema.Terms;

/**
 * A method of one service, to be called by name. A {@code Stack} argument is an amount, drawn from
 * {@link #WALLET}. A stack in the result goes there, and the output shows its count.
 */
public final class ServiceMethod {
  /** The purse that calls. Left out of a draft, it is the first signer's. */
  public static final String WALLET = CallProgram.PURSE;

  /** A stack's name with this is one more argument, its asset, unless it can only be of tokens. */
  public static final String ASSET_SUFFIX = CallProgram.ASSET_SUFFIX;

  private final Import service;
  private final Map<String, Data> assets = new LinkedHashMap<>();
  private final VerifiedProgram program;
  private Optional<Unproved> objection = Optional.empty();

  /** For a signature and a pin that are trusted already. */
  public ServiceMethod(Import service, Signature signature) {
    this.service = service;
    try {
      this.program = CallProgram.of(signature);
    } catch (Refused e) {
      throw new MalformedException("no block can call this method: " + e.getMessage());
    }
  }

  /** The same, which knows the assets that the service's terms ask for. */
  public ServiceMethod(Name service, Terms terms, Signature signature) {
    this(new Import(service, terms.id()), signature);
    assets.putAll(assets(signature, terms::assetOf));
  }

  /**
   * As {@link Client#published} finds it. Keep it for as long as that service lives. If its {@link
   * Review} finds a flaw that no upgrade can mend, its drafts are not built unless they allow
   * faults. Any other is left to {@link Client#submit}.
   */
  public static CompletableFuture<ServiceMethod> find(Client client, Name service, String method) {
    return client
        .published(service)
        .thenCompose(
            it -> {
              Signature signature = signatureIn(it, method);
              ServiceMethod found = new ServiceMethod(service, it.terms().orElseThrow(), signature);
              return Callbacks.apart(
                      client
                          .reviews()
                          .finalObjectionTo(
                              found.service, Map.of(service, it), found.program.program()))
                  .thenApply(
                      objection -> {
                        found.objection = objection;
                        return found;
                      });
            });
  }

  /** The same for a pin that was kept. It fails if another deployment now has the name. */
  public static CompletableFuture<ServiceMethod> find(
      Client client, Import service, String method) {
    return find(client, service.name(), method)
        .thenApply(
            found -> {
              if (!found.service.equals(service)) {
                throw new MalformedException(service.name().label() + " now names another service");
              }
              return found;
            });
  }

  /** Whether a program is the very block that this class builds for the method that it names. */
  public static boolean isCall(VerifiedProgram program) {
    return CallProgram.methodOf(program).isPresent();
  }

  /** The block that makes the call. */
  public VerifiedProgram program() {
    return program;
  }

  /** The block's last arguments as the service wants them, by name and in order. */
  public Map<String, Data> assets() {
    return Collections.unmodifiableMap(assets);
  }

  /** The same for any method, given the asset of each of its stacks' types. */
  public static Map<String, Data> assets(Signature method, Function<Type, Hash> assetOf) {
    Map<String, Data> assets = new LinkedHashMap<>();
    for (Field parameter : method.parameters()) {
      if (CallProgram.takesAsset(parameter)) {
        assets.put(parameter.name() + ASSET_SUFFIX, Draft.asset(assetOf.apply(parameter.type())));
      }
    }
    return assets;
  }

  /** Those of them that are the token. Any other asset is drawn only if the caller names it. */
  public Map<String, Data> defaults() {
    Map<String, Data> tokens = new LinkedHashMap<>(assets);
    tokens.values().retainAll(List.of(Draft.asset(Movements.TOKEN)));
    return tokens;
  }

  /** A call that lacks only its signers, and its arguments but for the {@link #defaults}. */
  public Draft draft(Domain network) {
    Draft draft = new Draft(network, program).importing(CallProgram.IMPORT, service);
    defaults().forEach(draft::argument);
    return draft.despite(objection);
  }

  private static Signature signatureIn(Published found, String method) {
    Service service =
        found
            .running()
            .map(it -> it.program().service())
            .orElseThrow(() -> new MalformedException("that name is no service's"));
    int index = service.indexOf(method);
    if (index == Service.NO_METHOD) {
      throw new MalformedException("the service has no method " + method);
    }
    return service.methods().get(index).signature();
  }
}
