package tollgate.client;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import tollgate.codec.Hash;
import tollgate.protocol.Name;

/** A purse or a published name: something that has a history. */
public record Subject(String path) {
  public static Subject purse(Hash address) {
    return new Subject("/v1/purses/" + address);
  }

  public static Subject name(Name name) {
    String label = URLEncoder.encode(name.label(), StandardCharsets.UTF_8).replace("+", "%20");
    return new Subject("/v1/names/" + name.publisher() + "/" + label);
  }
}
