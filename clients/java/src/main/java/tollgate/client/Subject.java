package tollgate.client;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import tollgate.codec.Hash;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;
import tollgate.protocol.Topics;
import tollgate.schema.WholeText;

/**
 * A purse, an asset, a published name or a deployment: something that has a history.
 *
 * @param topic what its events are addressed to, or a deployment's id
 */
public record Subject(String path, Hash topic) {
  private static final String DEPLOYMENTS = "/v1/deployments/";

  /** Its own receipts: those of its run, and its follow-ups. */
  public static Subject deployment(Hash id) {
    return new Subject(DEPLOYMENTS + id, id);
  }

  public static Subject purse(Hash address) {
    return new Subject("/v1/purses/" + address, address);
  }

  /** Every receipt that moves, mints or burns it. */
  public static Subject asset(Hash id) {
    return new Subject("/v1/assets/" + id, id);
  }

  public static Subject name(Name name) {
    String label =
        URLEncoder.encode(WholeText.checked(name.label()), StandardCharsets.UTF_8)
            .replace("+", "%20");
    return new Subject("/v1/names/" + name.publisher() + "/" + label, Topics.of(name));
  }

  /** A true receipt about something else would still be a lie in this subject's history. */
  boolean isIn(Receipt receipt) {
    return isDeployment() ? receipt.id().equals(topic) : Topics.of(receipt).contains(topic);
  }

  boolean isDeployment() {
    return path.startsWith(DEPLOYMENTS);
  }
}
