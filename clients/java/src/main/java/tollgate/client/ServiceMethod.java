package tollgate.client;

import java.util.concurrent.CompletableFuture;
import tollgate.codec.MalformedException;
import tollgate.crypto.Domain;
import tollgate.kernel.check.Refused;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Signature;
import tollgate.protocol.Import;
import tollgate.protocol.Name;

/**
 * A method of one service, to be called by name. A {@code Stack} argument is a number of tokens,
 * drawn from {@link #WALLET}. A stack in the result goes there, and the output shows its count.
 */
public final class ServiceMethod {
  /** The purse that calls. Left out of a draft, it is the first signer's. */
  public static final String WALLET = "wallet";

  private final Import service;
  private final VerifiedProgram program;

  /** For a signature and a pin that are trusted already. */
  public ServiceMethod(Import service, Signature signature) {
    this.service = service;
    try {
      this.program = CallProgram.of(signature);
    } catch (Refused e) {
      throw new MalformedException("no block can call this method: " + e.getMessage());
    }
  }

  /** As {@link Client#published} finds it. Keep it for as long as that service lives. */
  public static CompletableFuture<ServiceMethod> find(Client client, Name service, String method) {
    return client
        .published(service)
        .thenApply(
            it -> new ServiceMethod(new Import(service, it.deployment()), signatureIn(it, method)));
  }

  /** The block that makes the call. */
  public VerifiedProgram program() {
    return program;
  }

  /** A call that lacks only its signers and its arguments. */
  public Draft draft(Domain network) {
    return new Draft(network, program).importing(CallProgram.IMPORT, service);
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
