package tollgate.node.genesis;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.TextForm;
import tollgate.crypto.PublicKey;
import tollgate.protocol.Amount;
import tollgate.protocol.DevelopmentPurses;
import tollgate.protocol.Genesis;
import tollgate.protocol.Policy;
import tollgate.protocol.Purse;

class BalanceSheetTest {
  private static final String A = "aa".repeat(32);
  private static final String B = "bb".repeat(32);

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "purse,balance\n$A,1500000\n$B,7\n",
        "\uFEFF\"Purse\",\"Balance\"\r\n\"$A\",\"1,500,000\"\r\n\"$B\",\"7.00\"",
        "sep=;\nKestrel, January;;\n;;\nName;Balance; Purse\nÅsa;1.500.000,00;$A\n;;\n運送;7;$B\n",
        "\"Opening\"\t\"balances\"\npurse\tbalance\t\n$A\t1\u00A0500\u00A0000\t\n\n $B \t 7 \t\n",
        "purse,note,balance\r$A,\"two\nlines\",\"15,00,000\"\r$B,,+7\r"
      })
  void readsWhatSpreadsheetsSave(String text) throws IOException {
    assertThat(read(text))
        .containsExactly(new Amount(Hash.fromHex(A), 1_500_000), new Amount(Hash.fromHex(B), 7));
  }

  @Test
  void anOwnerAndALabelNameAPurse() throws IOException {
    Policy policy = Policy.ownedBy(new PublicKey(Bytes.fromHex(A)));
    assertThat(read("owner,label,balance\n$K,,1\n$K,épargne,2\n"))
        .containsExactly(
            new Amount(new Purse(policy, "").address(), 1),
            new Amount(new Purse(policy, "épargne").address(), 2));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          purse,amount/$A,1             | no header row
          purse,balance                 | no rows
          purse,balance/$A,1/$A,2       | line 3: this purse is on line 2
          purse,balance/$A,1/Total,1    | line 3: "Total" is not an address
          purse,balance/$A,1/,1         | line 3: the row has no purse
          purse,balance/$A,             | line 2: the balance is empty
          purse,balance/$A,1,000        | line 2: the row has more cells
          purse,balance/$A,"1,000"      | --decimal-mark
          purse,balance/$A,1.23E+15     | show every digit
          purse,balance/$A,-5           | not a whole number
          purse,balance/$A,2.50         | not a whole number
          purse,balance/$A,"5           | EOF
          purse,balance,balance/$A,1,2  | two columns
          purse,owner,balance/$A,$K,1   | the owner and label give
          """)
  void refusesWhatItCannotBeSureOf(String rows, String complaint) {
    assertThatThrownBy(() -> read(rows.replace('/', '\n') + "\n"))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining(complaint);
  }

  @Test
  void onlyWhatIsCheckedIsFunded() throws IOException {
    PublicKey key = DevelopmentPurses.key(1).publicKey();
    Hash purse = Purse.of(key).address();
    String address = TextForm.ADDRESS.format(purse);
    String header = "purse,owner,balance\n";
    for (String row : List.of(address + ",", "," + key.toText(), purse + "," + key)) {
      assertThat(read(header + row + ",5")).containsExactly(new Amount(purse, 5));
    }
    Map.of(
            key.toText() + ",", "is a public key, not an address",
            "," + address, "is an address, not a public key",
            address.substring(0, 60) + ",", "is mistyped",
            key + ",", "--accept-hex",
            A + ",", "--accept-hex",
            "," + purse, "--accept-hex")
        .forEach(
            (row, complaint) ->
                assertThatThrownBy(() -> read(header + row + ",5"))
                    .hasMessageContainingAll("line 2", complaint));
    Path old = Files.writeString(folder.resolve("old.csv"), header + purse + ",,5");
    assertThat(BalanceSheet.read(old, Optional.empty(), /* acceptsHex= */ true))
        .containsExactly(new Amount(purse, 5));
  }

  @Test
  void theDecimalMarkSettlesThreeDigits() {
    assertThat(BalanceSheet.tokens("1.000", Optional.of(','))).isEqualTo(1_000);
    assertThat(BalanceSheet.tokens("1.000", Optional.of('.'))).isEqualTo(1);
    assertThatThrownBy(() -> BalanceSheet.tokens("1.500", Optional.of('.')))
        .hasMessageContaining("not a whole number");
  }

  @Test
  void aNumberThatContradictsTheDecimalMarkOrNeedsItIsRefused() {
    for (String cell : List.of("1000,000", "10,00", "1.000.000", "1.000,00")) {
      assertThatThrownBy(() -> BalanceSheet.tokens(cell, Optional.of('.')))
          .hasMessageContaining("does not fit the decimal mark");
    }
    assertThatThrownBy(() -> BalanceSheet.tokens("1500.000", Optional.empty()))
        .hasMessageContaining("--decimal-mark");
    assertThat(BalanceSheet.tokens("1500.000", Optional.of('.'))).isEqualTo(1_500);
    assertThat(BalanceSheet.tokens("1,500,000.00", Optional.of('.'))).isEqualTo(1_500_000);
  }

  @Test
  void aBalanceMayReachTheSupplyLimitButNotPassIt() {
    long max = Genesis.SUPPLY_MAX;
    assertThat(BalanceSheet.tokens("" + max, Optional.empty())).isEqualTo(max);
    assertThatThrownBy(() -> BalanceSheet.tokens("" + (max + 1), Optional.empty()))
        .hasMessageContaining("is over");
  }

  @Test
  void anotherEncodingIsNamed() throws IOException {
    Path file = Files.writeString(folder.resolve("wide.csv"), "purse,balance\n", UTF_16);
    assertThatThrownBy(() -> BalanceSheet.read(file, Optional.empty(), false))
        .hasMessageContaining("CSV UTF-8");
  }

  private List<Amount> read(String text) throws IOException {
    Path file = folder.resolve("balances.csv");
    Files.writeString(
        file,
        text.replace("$A", TextForm.ADDRESS.format(Hash.fromHex(A)))
            .replace("$B", TextForm.ADDRESS.format(Hash.fromHex(B)))
            .replace("$K", TextForm.PUBLIC_KEY.format(Hash.fromHex(A))));
    return BalanceSheet.read(file, Optional.empty(), /* acceptsHex= */ false);
  }
}
