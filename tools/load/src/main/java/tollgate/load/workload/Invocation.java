package tollgate.load.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.crypto.Domain;
import tollgate.crypto.SigningKey;
import tollgate.kernel.Data;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Deployment;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.protocol.Purse;
import tollgate.protocol.Window;

/** Gathers a call of a program by someone who holds all the keys that it needs. */
public final class Invocation {
  private final VerifiedProgram program;
  private final List<SigningKey> keys = new ArrayList<>();
  private final List<Purse> purses = new ArrayList<>();
  private final List<Import> imports = new ArrayList<>();
  private List<Data> arguments = List.of();

  /** The caller's main purse pays for the fuel. */
  public Invocation(VerifiedProgram program, SigningKey caller) {
    this.program = program;
    keys.add(caller);
    purses.add(Purse.of(caller.publicKey()));
  }

  /** Takes text, numbers, addresses, bytes, {@link Data}, and lists of those. */
  public Invocation arguments(Object... values) {
    arguments = Arrays.stream(values).map(Invocation::data).toList();
    return this;
  }

  public Invocation paidBy(Purse payer) {
    purses.set(0, payer);
    return this;
  }

  /** Supplies the program's next purse. */
  public Invocation purse(Purse purse) {
    purses.add(purse);
    return this;
  }

  public Invocation cosigner(SigningKey key) {
    if (keys.stream().noneMatch(known -> known.publicKey().equals(key.publicKey()))) {
      keys.add(key);
    }
    return this;
  }

  public Invocation importing(Import name) {
    imports.add(name);
    return this;
  }

  public Intent intent(Domain domain, Window window, long nonce) {
    Intent.Builder intent = Intent.builder(domain, program.hash(), window, nonce);
    keys.forEach(key -> intent.signer(key.publicKey()));
    purses.forEach(intent::purse);
    imports.forEach(intent::importing);
    return intent.arguments(arguments).build();
  }

  /** Signed by all, with the program attached. */
  public Deployment sign(Domain domain, Window window, long nonce) {
    return sign(domain, window, nonce, SigningKey::sign);
  }

  Deployment sign(
      Domain domain, Window window, long nonce, BiFunction<SigningKey, byte[], byte[]> signer) {
    Deployment deployment = Deployment.unsigned(intent(domain, window, nonce));
    byte[] statement = deployment.statement().toBytes();
    for (SigningKey key : keys) {
      deployment =
          deployment.withSignature(key.publicKey(), Bytes.wrap(signer.apply(key, statement)));
    }
    return deployment.withProgram(Bytes.wrap(program.bytes()));
  }

  public static Data tuple(Object... items) {
    return new Data.Tuple(Arrays.stream(items).map(Invocation::data).toList());
  }

  private static Data data(Object value) {
    return switch (value) {
      case Data data -> data;
      case String text -> new Data.Text(text);
      case Long number -> new Data.Int(number);
      case Integer number -> new Data.Int(number);
      case Hash address -> new Data.Blob(Bytes.wrap(address.toBytes()));
      case Bytes bytes -> new Data.Blob(bytes);
      case List<?> items -> new Data.ListOf(items.stream().map(Invocation::data).toList());
      default -> throw new IllegalArgumentException("not ground data: " + value.getClass());
    };
  }
}
