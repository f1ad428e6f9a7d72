package tollgate.node.genesis;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.codec.TextForm;
import tollgate.crypto.PublicKey;
import tollgate.protocol.Amount;
import tollgate.protocol.Genesis;
import tollgate.protocol.Policy;
import tollgate.protocol.Purse;

/**
 * First balances from a spreadsheet. A row has a {@code balance}, and either a {@code purse}
 * address or an {@code owner}'s public key with an optional {@code label}.
 */
public final class BalanceSheet {
  /** Digits, perhaps in groups under one mark, then perhaps a fraction of zeros under another. */
  private static final Pattern WHOLE =
      Pattern.compile(
          "\\+?(?<digits>[1-9]\\d{0,2}(?<group>[,. '\u2019\u202F])(?:\\d{2,3}\\k<group>)*\\d{3}|\\d+)"
              + "(?:(?!\\k<group>)(?<mark>[.,])0+)?");

  private static final Pattern AMBIGUOUS = Pattern.compile("\\+?[1-9]\\d*([.,])\\d{3}");
  private static final Pattern EXPONENT = Pattern.compile("\\d[eE]\\+?\\d");
  private static final int NUMBER_CHARS_MAX = 64;

  private BalanceSheet() {}

  /**
   * Reads the rows.
   *
   * @param decimalMark is needed only for numbers such as 1,000 and 1.000, and every number must
   *     fit it
   * @param acceptsHex whether to believe addresses and keys that have no checksum
   */
  public static List<Amount> read(Path file, Optional<Character> decimalMark, boolean acceptsHex)
      throws IOException {
    List<Amount> balances = new ArrayList<>();
    Map<Hash, Long> lines = new HashMap<>();
    Sheet.read(
        file,
        names -> names.contains("balance") && (names.contains("purse") || names.contains("owner")),
        "the columns purse (or owner) and balance",
        row -> {
          Hash purse = purse(row, acceptsHex);
          Long earlier = lines.put(purse, row.line());
          if (earlier != null) {
            throw new MalformedException("this purse is on line " + earlier + " too");
          }
          balances.add(new Amount(purse, tokens(row.get("balance"), decimalMark)));
        });
    if (balances.isEmpty()) {
      throw new MalformedException(file + " has no rows below its header");
    }
    return balances;
  }

  static long tokens(String text, Optional<Character> decimalMark) {
    Matcher ambiguous = AMBIGUOUS.matcher(text);
    String number = text;
    if (ambiguous.matches()) {
      char mark = ambiguous.group(1).charAt(0);
      if (decimalMark.isEmpty()) {
        throw new MalformedException(
            "the balance %s has either thousands or decimals. Say which with --decimal-mark"
                .formatted(text));
      }
      // A fourth decimal changes no value, and keeps the three from reading as a group.
      number = decimalMark.get() == mark ? text + "0" : text;
    }
    Matcher whole = WHOLE.matcher(number);
    if (number.length() > NUMBER_CHARS_MAX || !whole.matches()) {
      String advice =
          EXPONENT.matcher(text).find()
              ? ". A spreadsheet rounds such numbers: format the column to show every digit"
              : "";
      throw new MalformedException("the balance " + text + " is not a whole number" + advice);
    }
    if (decimalMark.isPresent() && !fits(whole, decimalMark.get())) {
      throw new MalformedException(
          "the balance %s does not fit the decimal mark '%c'. Write it in digits alone"
              .formatted(text, decimalMark.get()));
    }
    BigInteger tokens = new BigInteger(whole.group("digits").replaceAll("\\D", ""));
    if (tokens.compareTo(BigInteger.valueOf(Genesis.SUPPLY_MAX)) > 0) {
      throw new MalformedException("the balance " + text + " is over " + Genesis.SUPPLY_MAX);
    }
    return tokens.longValue();
  }

  private static boolean fits(Matcher number, char decimalMark) {
    String stated = String.valueOf(decimalMark);
    String mark = number.group("mark");
    return !stated.equals(number.group("group")) && (mark == null || mark.equals(stated));
  }

  private static Hash purse(Sheet.Row row, boolean acceptsHex) {
    Optional<String> stated = row.find("purse");
    Optional<String> owner = row.find("owner");
    if (owner.isEmpty()) {
      String text =
          stated.orElseThrow(() -> new MalformedException("the row has no purse or owner"));
      return cell(text, TextForm.ADDRESS, acceptsHex);
    }
    // Where a row has both, each checks the other.
    PublicKey key =
        PublicKey.of(cell(owner.get(), TextForm.PUBLIC_KEY, acceptsHex || stated.isPresent()));
    Hash derived = new Purse(Policy.ownedBy(key), row.find("label").orElse("")).address();
    if (stated.isPresent() && !TextForm.ADDRESS.parseOrHex(stated.get()).equals(derived)) {
      throw new MalformedException("the owner and label give another purse than the row states");
    }
    return derived;
  }

  private static Hash cell(String text, TextForm form, boolean acceptsHex) {
    Hash value = form.parseOrHex(text);
    if (TextForm.isHex(text) && !acceptsHex) {
      throw new MalformedException(
          text
              + " has no checksum, so neither a slip nor a mix-up of address and public key would"
              + " show. Use what `tollgate key show` prints, or add --accept-hex");
    }
    return value;
  }
}
