package tollgate.cli;

/** A top-level command. Its name is repeated here so that only the one called is inspected. */
public record Entry(String name, Class<?> type) {}
