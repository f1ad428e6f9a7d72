package tollgate.state;

import java.util.List;
import java.util.Optional;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.machine.Machine;
import tollgate.machine.state.Directory;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Intent;
import tollgate.protocol.Name;
import tollgate.protocol.Parties;
import tollgate.runtime.Deployed;
import tollgate.runtime.Query;
import tollgate.runtime.Reply;
import tollgate.runtime.Services;
import tollgate.runtime.Upgrade;

/** Finds contracts and services by their names, in the present state or a held one. */
record Lookups(Machine machine, Services services) {
  Optional<PublishedName> publishedName(Name name) {
    return machine
        .published(name.publisher(), name.label())
        .map(
            found ->
                new PublishedName(
                    found.deployment(),
                    found.type(),
                    found.program(),
                    found.signers(),
                    machine.upgradeOf(found),
                    machine.otherUpgradesOf(found),
                    Optional.empty()))
        .or(() -> service(name).map(this::nameOf));
  }

  private Optional<Deployed> service(Name name) {
    return Optional.ofNullable(services.listing(Directory.labelKey(name.publisher(), name.label())))
        .map(services::find);
  }

  private PublishedName nameOf(Deployed service) {
    Parties parties = Parties.of(Decoder.whole(service.intent().array(), Intent::decode));
    return new PublishedName(
        service.id(),
        ChannelType.PLAIN,
        services.firstProgram(service),
        parties.signers(),
        Optional.ofNullable(service.upgrade()).map(Upgrade::deployment),
        List.of(),
        Optional.of(
            new PublishedName.Standing(
                service.address(),
                service.height(),
                Optional.ofNullable(service.service().ending()).map(_ -> service.endMs()),
                service.program(),
                Optional.ofNullable(service.service().upgrading())
                    .map(
                        _ ->
                            new PublishedName.Upgradable(
                                services.adminOf(service),
                                service.noticeMs(),
                                Optional.ofNullable(service.posted()))))));
  }

  Reply read(Checkpoint last, Name name, Query query) {
    return service(name)
        .map(found -> services.read(found, query, last.height(), last.timeMs()))
        .orElse(Reply.Failure.NO_SERVICE);
  }

  boolean isPublished(Name name) {
    Hash key = Directory.labelKey(name.publisher(), name.label());
    return machine.programBehind(key).isPresent() || services.listing(key) != null;
  }
}
