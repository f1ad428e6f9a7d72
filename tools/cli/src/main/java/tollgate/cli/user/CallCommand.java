package tollgate.cli.user;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.cli.Failure;
import tollgate.cli.language.Arguments;
import tollgate.client.Draft;
import tollgate.client.Published;
import tollgate.client.ServiceMethod;
import tollgate.codec.Hash;
import tollgate.kernel.Data;
import tollgate.kernel.Program;
import tollgate.kernel.service.Signature;
import tollgate.protocol.Call;
import tollgate.protocol.Deployment;
import tollgate.protocol.Name;

@Command(
    name = "call",
    description = "Calls a service's method, and waits for its certified receipt.",
    footer = {
      "A Stack argument is an amount, of tokens unless you name the asset that the service wants: --arg NAME.asset=ASSET.",
      "To call only the deployment that `tollgate name` showed, write PUBLISHER@ID.",
      "Exits with 1 if it is refused or aborts, or if a message that it sent faults."
    })
final class CallCommand implements Action {
  @Mixin PublishedName published;

  @Parameters(index = "2", paramLabel = "METHOD", description = "As `tollgate name` lists it.")
  String method;

  @Option(
      names = "--from",
      paramLabel = "PURSE",
      description = {
        References.PURSE_HELP,
        "It is the caller, and gives the stacks. It also pays the fuel, unless --payer does."
      })
  @Nullable String from;

  @Mixin ArgumentOptions arguments;
  @Mixin FuelLimit fuel;
  @Mixin Flaws flaws;
  @Mixin Signing signing;

  @Override
  public int run(Console console) throws IOException {
    Name name = published.name();
    try (Target target = signing.sending.open()) {
      Party party = signing.gatherWithWallet(from);
      Published found = target.session().published(name);
      published.requirePin(found.deployment());
      Signature wanted =
          LiveService.member(
              "method", method, LiveService.declaredBy(found).published(), Signature::name);
      ServiceMethod callee = new ServiceMethod(name, found.terms().orElseThrow(), wanted);
      for (Map.Entry<String, Data> asset : callee.assets().entrySet()) {
        if (callee.defaults().containsKey(asset.getKey())) {
          arguments.orElse(asset.getKey(), "token");
        } else if (!arguments.given().containsKey(asset.getKey())) {
          throw unnamed(asset.getKey(), asset.getValue(), target.session());
        }
      }
      Program program = callee.program().program();

      Draft draft = signing.draft(callee.draft(target.network().domain()), party);
      Arguments taken = Arguments.ofCall(program, () -> LiveService.outline(found).method(method));
      arguments.addTo(draft, taken, signing.recipients, target);
      Deployment deployment = draft.build();
      Call call = Call.of(deployment.intent(), callee.program()).orThrow();
      PayableHex hex = new PayableHex(program, List.of(Optional.empty()));
      arguments.showTo(hex, program, call.instance().arguments());
      signing.recipients.add(hex.found(), List.of(), call);
      fuel.checkMethod(call);
      Audit.Known known = new Audit.Known(Optional.empty(), Map.of(name, found), false);
      Audit.of(call, known, flaws.areAllowed, target, true).require();
      Powers.over(name.label(), found, target.session()).forEach(console::progress);
      return signing.finish(deployment, party, console);
    }
  }

  private static Failure unnamed(String argument, Data asset, Session session) {
    Hash id = Hash.read(((Data.Blob) asset).value().array(), 0);
    return Failure.of(
        "unnamed-asset",
        "the method takes no tokens, but the asset \"%s\". To pay in that, add: --arg %s=%s"
            .formatted(AssetNames.shown(id, session), Shown.escaped(argument), id));
  }
}
