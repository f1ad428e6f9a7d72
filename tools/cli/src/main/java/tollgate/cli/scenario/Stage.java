package tollgate.cli.scenario;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import tollgate.cli.language.Sandbox;
import tollgate.cli.user.Shown;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.compiler.Outline;
import tollgate.crypto.SigningKey;
import tollgate.kernel.Data;
import tollgate.kernel.Tariff;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.kernel.service.Service;
import tollgate.kernel.service.Signature;
import tollgate.protocol.Amount;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Purse;
import tollgate.prover.Inspection;

/** The ledger of one run, and what its names stand for. Its clock moves only when it is told to. */
final class Stage {
  /** It pays all fuel and deposits, so that the parties' balances show their business alone. */
  static final SigningKey SPONSOR = DevelopmentPurses.key(0);

  final Sandbox sandbox;
  final Keyring keyring = new Keyring(this);
  final Map<String, Value> values = new HashMap<>();
  final Map<String, Sandbox.Published> services = new LinkedHashMap<>();

  private final Map<String, SigningKey> keys = new LinkedHashMap<>();
  private final Map<Hash, Long> founding = new LinkedHashMap<>();
  private final Map<List<?>, Object> made;

  /** The runs of a file share {@code made}, so that each program is proved once. */
  Stage(Map<String, Long> parties, Map<List<?>, Object> made) {
    this.made = made;
    founding.put(addressOf(SPONSOR), Sandbox.BALANCE);
    parties.forEach(
        (name, tokens) -> {
          int user = keys.size() + 1;
          SigningKey key = once(List.of(user), SigningKey.class, () -> DevelopmentPurses.key(user));
          keys.put(name, key);
          values.put(name, Value.of(addressOf(key)));
          founding.put(addressOf(key), tokens);
        });
    List<Amount> funded = new ArrayList<>();
    founding.forEach(
        (purse, tokens) -> {
          if (tokens > 0) {
            funded.add(new Amount(purse, tokens));
          }
        });
    sandbox = new Sandbox(funded, 0, 0, Tariff.DEVELOPMENT);
  }

  <T> T once(List<?> key, Class<T> type, Supplier<T> make) {
    return type.cast(made.computeIfAbsent(key, _ -> make.get()));
  }

  SigningKey key(String party) {
    return found("party", party, keys);
  }

  Sandbox.Published service(String name) {
    return sandbox.upToDate(found("service", name, services));
  }

  Service declared(String name) {
    Service declared = service(name).program().program().service();
    if (declared == null) {
      throw plain(name);
    }
    return declared;
  }

  Signature method(String service, String name) {
    List<Signature> methods = declared(service).published();
    return methods.stream()
        .filter(it -> it.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new Unmet(
                    "%s has no method %s. It has %s"
                        .formatted(service, name, methods.stream().map(Signature::name).toList())));
  }

  Outline outline(String name) {
    VerifiedProgram program = service(name).program();
    return once(
        List.of(program.hash()),
        Outline.class,
        () -> Inspection.outline(program).orElseThrow(() -> plain(name)));
  }

  /** It may still be paid once the service has ended. */
  Hash address(String name) {
    return service(name).address().orElseThrow(() -> plain(name));
  }

  private static Unmet plain(String name) {
    return new Unmet(name + " is a plain contract. Deploy a program that sends to it");
  }

  void bind(String name, Value value) {
    requireNoParty(name);
    services.remove(name);
    values.put(name, value);
  }

  void bind(String name, Sandbox.Published service) {
    requireNoParty(name);
    values.remove(name);
    services.put(name, service);
  }

  long gain(Hash address) {
    return sandbox.ledger().balance(address) - founding.getOrDefault(address, 0L);
  }

  String show(Value value) {
    return withNames(Shown.of(value.data(), value.type()));
  }

  String show(Data data) {
    return withNames(Shown.of(data));
  }

  private String withNames(String text) {
    String named = text;
    for (Map.Entry<String, SigningKey> party : keys.entrySet()) {
      named = named.replace(TextForm.ADDRESS.format(addressOf(party.getValue())), party.getKey());
    }
    for (Map.Entry<String, Sandbox.Published> service : services.entrySet()) {
      Hash address = service.getValue().address().orElse(null);
      if (address != null) {
        named =
            named.replace(TextForm.ADDRESS.format(address), "address(" + service.getKey() + ")");
      }
    }
    return named;
  }

  private void requireNoParty(String name) {
    if (keys.containsKey(name)) {
      throw new Unmet(name + " is a party");
    }
  }

  private static Hash addressOf(SigningKey key) {
    return Purse.of(key.publicKey()).address();
  }

  private static <T> T found(String kind, String name, Map<String, T> known) {
    T found = known.get(name);
    if (found == null) {
      String others = known.isEmpty() ? "none" : String.join(", ", known.keySet());
      throw new Unmet("there is no " + kind + " " + name + ". The test has " + others);
    }
    return found;
  }
}
