package tollgate.schema;

/** The media types of the API's bodies. */
public final class MediaType {
  public static final String BINARY = "application/octet-stream";
  public static final String JSON = "application/json";
  public static final String EVENTS = "text/event-stream";

  private MediaType() {}
}
