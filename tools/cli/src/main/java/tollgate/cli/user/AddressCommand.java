package tollgate.cli.user;

import static tollgate.cli.ReceiptText.row;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tollgate.cli.Action;
import tollgate.cli.Console;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.schema.Json;

@Command(
    name = "address",
    description = "Checks an address, and shows it as people and as programs write it. Offline.")
final class AddressCommand implements Action {
  @Parameters(paramLabel = "ADDRESS", description = References.ADDRESS_HELP)
  String reference;

  @Override
  public int run(Console console) throws IOException {
    Hash address = References.address(reference);
    if (TextForm.isHex(reference)) {
      console.progress("Hexadecimal cannot be checked: a slip in it carries over.");
    }
    String text = TextForm.ADDRESS.format(address);
    console.result(
        Json.object("address", text, "addressHex", address), text + "\n" + row("in JSON", address));
    return OK;
  }
}
