package tollgate.launch;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import tollgate.node.config.NodeConfig;
import tollgate.schema.TextFile;

/** Lists a folder's followers at its own validators, so that strangers cannot starve them. */
final class Listing {
  private static final String LOGIN_START = "own-followers:";
  private static final int SOURCES_MAX = 8;

  private Listing() {}

  /** Gives each validator a password for them, which it reads at its next start. */
  static void admitAt(Fleet validators) throws IOException {
    for (ValidatorProcess validator : validators.members()) {
      if (loginAt(validator).isEmpty()) {
        write(validator, configOf(validator).listing(LOGIN_START + UUID.randomUUID()));
      }
    }
  }

  /** Has a follower ask those first, unless its operator has named other sources. */
  static void direct(ValidatorProcess follower, Fleet validators) throws IOException {
    List<URI> sources = new ArrayList<>();
    for (ValidatorProcess validator : validators.members()) {
      URI api = validator.tenure().seat().api();
      // A request has only one password, which a proxy may need.
      if (!validator.tenure().hasLeft() && api.getUserInfo() == null) {
        loginAt(validator)
            .map(login -> URI.create(api.toString().replaceFirst("//", "//" + login + "@")))
            .ifPresent(sources::add);
      }
    }
    // Each is fed by its first two.
    Collections.rotate(sources, -2 * follower.index());
    NodeConfig config = configOf(follower);
    NodeConfig.Follow kept = config.follow().orElseThrow();
    if (!sources.isEmpty() && kept.sources().stream().allMatch(Listing::isOwn)) {
      var whom =
          new NodeConfig.Follow(
              sources.stream().limit(SOURCES_MAX).toList(), kept.onlySources(), kept.everyCut());
      write(follower, config.following(whom, config.listen().api().orElseThrow()));
    }
  }

  private static boolean isOwn(URI source) {
    return String.valueOf(source.getUserInfo()).startsWith(LOGIN_START);
  }

  private static Optional<String> loginAt(ValidatorProcess validator) throws IOException {
    return configOf(validator).listedFollowers().stream()
        .filter(it -> it.startsWith(LOGIN_START))
        .findFirst();
  }

  private static NodeConfig configOf(ValidatorProcess node) throws IOException {
    return NodeConfig.readAsWritten(node.configFile());
  }

  private static void write(ValidatorProcess node, NodeConfig config) throws IOException {
    Files.setPosixFilePermissions(node.configFile(), PosixFilePermissions.fromString("rw-------"));
    TextFile.replace(node.configFile(), config.toText());
  }
}
