package tollgate.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.InputFormat;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tollgate.codec.Bytes;
import tollgate.schema.Json;
import tollgate.schema.JsonValue;
import tollgate.schema.MediaType;

/** Calls a server, and holds every request and every answer to its own OpenAPI description. */
final class Contract implements AutoCloseable {
  record Reply(int status, Bytes bytes) {
    byte[] body() {
      return bytes.array();
    }

    JsonValue json() {
      return JsonValue.parse(body());
    }

    String error() {
      return status + " " + json().get("error").get("reason").text();
    }
  }

  /** The operations that have answered with success. */
  final Set<String> exercised = new HashSet<>();

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final SchemaRegistry schemas =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
  private final String base;
  private final JsonValue description;

  Contract(int port) throws IOException, InterruptedException {
    base = "http://127.0.0.1:" + port;
    description =
        JsonValue.parse(http.send(to("/v1/openapi.json").build(), BodyHandlers.ofString()).body());
  }

  JsonValue description() {
    return description;
  }

  Set<String> operations() {
    Set<String> all = new TreeSet<>();
    description
        .get("paths")
        .fields()
        .forEach((path, item) -> all.add((item.find("get").isPresent() ? "GET " : "POST ") + path));
    return all;
  }

  Reply get(String target) throws IOException, InterruptedException {
    return call(to(target).build());
  }

  Reply getBinary(String target) throws IOException, InterruptedException {
    return call(to(target).header("accept", MediaType.BINARY).build());
  }

  Reply post(String target, Object json) throws IOException, InterruptedException {
    HttpRequest request = to(target).POST(BodyPublishers.ofByteArray(Json.toBytes(json))).build();
    Reply reply = call(request);
    if (reply.status() / 100 == 2) {
      JsonValue body = operationOf(request).get("requestBody").get("content").get(MediaType.JSON);
      assertFits(body.get("schema"), Json.toText(json));
    }
    return reply;
  }

  Reply postBinary(String target, byte[] body) throws IOException, InterruptedException {
    return call(
        to(target)
            .headers("content-type", MediaType.BINARY, "accept", MediaType.BINARY)
            .POST(BodyPublishers.ofByteArray(body))
            .build());
  }

  /** Opens a stream, and returns the data of its events as they come. */
  Iterator<JsonValue> follow(String target, String... headers)
      throws IOException, InterruptedException {
    HttpRequest request = (headers.length == 0 ? to(target) : to(target).headers(headers)).build();
    var response = http.send(request, BodyHandlers.ofLines());
    JsonValue schema = contentOf(request, response).get("schema");
    return response
        .body()
        .filter(line -> line.startsWith("data: "))
        .map(line -> assertFits(schema, line.substring("data: ".length())))
        .iterator();
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private HttpRequest.Builder to(String target) {
    return HttpRequest.newBuilder(URI.create(base + target));
  }

  private Reply call(HttpRequest request) throws IOException, InterruptedException {
    HttpResponse<byte[]> response = http.send(request, BodyHandlers.ofByteArray());
    Reply reply = new Reply(response.statusCode(), Bytes.wrap(response.body()));
    contentOf(request, response)
        .find("schema")
        .ifPresent(schema -> assertFits(schema, reply.json().toString()));
    return reply;
  }

  private JsonValue contentOf(HttpRequest request, HttpResponse<?> response) {
    JsonValue operation = operationOf(request);
    boolean isSuccess = response.statusCode() / 100 == 2;
    JsonValue responses = operation.get("responses");
    String status = Integer.toString(response.statusCode());
    JsonValue described =
        isSuccess
            ? responses.get(status)
            : responses.find(status).orElseGet(() -> resolve(responses.get("default")));
    if (isSuccess) {
      exercised.add(request.method() + " " + templateOf(request));
    }
    String mediaType = response.headers().firstValue("content-type").orElseThrow().split(";", 2)[0];
    JsonValue content = described.get("content");
    return content.find("*/*").orElseGet(() -> content.get(mediaType));
  }

  private JsonValue operationOf(HttpRequest request) {
    String method = request.method().equals("GET") ? "get" : "post";
    JsonValue operation = description.get("paths").get(templateOf(request)).get(method);
    String query = request.uri().getRawQuery();
    for (String pair : query == null ? new String[0] : query.split("&", -1)) {
      assertThat(operation.get("parameters").list(each -> resolve(each).get("name").text()))
          .contains(pair.split("=", 2)[0]);
    }
    return operation;
  }

  private String templateOf(HttpRequest request) {
    return description.get("paths").fields().keySet().stream()
        .filter(path -> request.uri().getRawPath().matches(path.replaceAll("\\{\\w+}", "[^/]*")))
        .findAny()
        .orElseThrow();
  }

  private JsonValue resolve(JsonValue node) {
    return node.find("$ref")
        .map(reference -> reference.text().split("/", -1))
        .map(steps -> description.get(steps[1]).get(steps[2]).get(steps[3]))
        .orElse(node);
  }

  private JsonValue assertFits(JsonValue schema, String json) {
    Object whole =
        Map.of("allOf", Set.of(schema), "$defs", description.get("components").get("schemas"));
    String text = Json.toText(whole).replace("#/components/schemas/", "#/$defs/");
    assertThat(schemas.getSchema(text).validate(json, InputFormat.JSON)).as(json).isEmpty();
    return JsonValue.parse(json);
  }
}
