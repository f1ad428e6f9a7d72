package tollgate.client;

import java.util.List;
import java.util.Optional;
import tollgate.codec.Bytes;
import tollgate.codec.Hash;
import tollgate.kernel.ChannelType;
import tollgate.kernel.check.Checker;
import tollgate.kernel.check.VerifiedProgram;
import tollgate.protocol.Import;
import tollgate.protocol.Intent;
import tollgate.schema.Terms;

/**
 * A published name. It has no proof, and a false one could bind the caller to another of the same
 * publisher's deployments, so get it from {@link Client#published}.
 *
 * @param deployment what an import pins
 * @param type what a proof assumes
 * @param code the publisher's program, which tells a prover what the names that it hands back cost.
 *     Empty if the validator does not say
 * @param signers the addresses of those who signed that deployment
 * @param intent what they signed, which hashes to its id. Empty if it began before rules 6
 * @param upgrade the deployment whose code now answers in place of {@code code}, if any does
 * @param otherUpgrades those of a plain program that still wait on its state
 * @param upgradeCode what an upgraded service runs now, or else empty
 */
public record Published(
    Hash deployment,
    ChannelType type,
    Bytes code,
    List<Hash> signers,
    Optional<Intent> intent,
    Optional<Hash> upgrade,
    List<Hash> otherUpgrades,
    Bytes upgradeCode,
    Optional<Upgradable> upgradable) {
  /** A service's admin can replace its code after so long, and then take all that it holds. */
  public record Upgradable(Hash admin, long noticeMs, Optional<Posted> posted) {}

  /** A program that replaces a service's at that time, unless its admin withdraws it. */
  public record Posted(Hash deployment, Hash program, long dueMs) {}

  /** The program, or for an upgraded service the code that it runs now. */
  public Optional<VerifiedProgram> running() {
    return upgradeCode.length() == 0 ? program() : checked(upgradeCode);
  }

  /** As it will stand once that posted code has replaced its own. */
  public Published after(RunningContract posted) {
    return new Published(
        deployment,
        type,
        code,
        signers,
        intent,
        Optional.of(posted.id()),
        otherUpgrades,
        Bytes.wrap(posted.program().bytes()),
        upgradable.map(it -> new Upgradable(it.admin(), it.noticeMs(), Optional.empty())));
  }

  /** Until when no other code can answer it, if it was looked up at that time. */
  long standsUntilMs(long askedMs) {
    return upgradable
        .map(
            it ->
                Math.min(
                    askedMs + Math.min(it.noticeMs(), Integer.MAX_VALUE),
                    it.posted().map(Posted::dueMs).orElse(Long.MAX_VALUE)))
        .orElse(type.isUpgradable() ? askedMs : Long.MAX_VALUE);
  }

  /** Those of the code that it runs now. None are known if it began before rules 6. */
  public List<Import> imports() {
    return intent
        .map(
            it ->
                checked(upgradeCode)
                    .map(code -> Import.allOf(it, code.program()))
                    .orElse(it.imports()))
        .orElse(List.of());
  }

  /** Empty if it began before rules 6. */
  public Optional<Terms> terms() {
    return intent.flatMap(
        signed ->
            program().map(program -> new Terms(signed, program, changes(upgrade, upgradable))));
  }

  static Terms.Changes changes(Optional<Hash> upgrade, Optional<Upgradable> terms) {
    return new Terms.Changes(
        upgrade,
        terms.map(Upgradable::admin),
        terms.flatMap(Upgradable::posted).map(Posted::program));
  }

  /** The publisher's program, if it was given and checks. */
  public Optional<VerifiedProgram> program() {
    return checked(code);
  }

  static Optional<VerifiedProgram> checked(Bytes code) {
    return Checker.check(code.array()) instanceof VerifiedProgram program
        ? Optional.of(program)
        : Optional.empty();
  }
}
