package tollgate.cli.language;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.cli.Call;

class SentMessagesTest {
  @Test
  void runShowsWhatACallAndAnEndSendOnAPlainName(@TempDir Path folder) throws IOException {
    Path till =
        Files.writeString(
            folder.resolve("till.rho"),
            """
            param to: Address
            new till in { publish till | contract till(@pay: Stack) = { deposit(pay, to) } }""");
    Path shop =
        Files.writeString(
            folder.resolve("shop.rho"),
            """
            purse owner
            import till from "till.rho"
            service "shop" ends by 9000 to owner {
              cell pot: Stack = draw(owner, 7)
              method buy(pay: Stack) { till!(pay) }
              on end { till!(pot) else { refund(pot) } }
            }""");
    Path buy =
        Files.writeString(
            folder.resolve("buy.rho"),
            """
            purse wallet
            import service shop from "shop.rho"
            atomic as wallet { shop.buy(draw(wallet, 100)) }""");
    Call call = Call.of("run", till, shop, buy, "--arg", "to=dev:1");
    assertThat(call.exitCode()).as(call.err()).isZero();
    assertThat(call.out().lines())
        .contains("change +107 for dev:1")
        .filteredOn(it -> it.startsWith("a sent message: executed"))
        .hasSize(2);
  }
}
