package tollgate.schema;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.codec.TextForm;
import tollgate.kernel.service.Service;
import tollgate.protocol.Name;

/**
 * An asset, who issues it, and how much there is. Anyone can issue one of any name, so it is known
 * by its id, or by its service's publisher.
 *
 * @param deployment that made its service. The id follows from that and the name
 * @param issuer that service's own address
 * @param supply all that was minted, less all that was burnt, at {@code height}
 * @param held the part of that which is in services
 */
public record Asset(
    String name,
    boolean isFreezable,
    Name service,
    Hash deployment,
    Hash issuer,
    long supply,
    long held,
    long height) {
  public static Asset fromJson(JsonValue json) {
    JsonValue service = json.get("service");
    return new Asset(
        json.get("name").text(),
        json.get("isFreezable").bool(),
        new Name(service.get("publisher").hash(), service.get("label").text()),
        json.get("deployment").hash(),
        json.get("issuer").hash(),
        json.get("supply").nat(),
        json.get("held").nat(),
        json.get("height").nat());
  }

  public Hash id() {
    return new Service.Asset(name, isFreezable).idIn(deployment);
  }

  /** What never changes, and does not follow from the id. */
  public List<?> identity() {
    return List.of(isFreezable, service, issuer);
  }

  /** {@code PUBLISHER/LABEL/NAME}, as the command takes it. */
  public String fullName() {
    return TextForm.ADDRESS.format(service.publisher()) + "/" + service.label() + "/" + name;
  }

  public Map<String, @Nullable Object> toJson() {
    return Json.object(
        "id", id(),
        "name", name,
        "isFreezable", isFreezable,
        "service", service,
        "deployment", deployment,
        "issuer", issuer,
        "supply", supply,
        "held", held,
        "height", height);
  }
}
