package tollgate.state;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Hash;
import tollgate.kernel.service.AssetAccount;
import tollgate.machine.Contents;
import tollgate.machine.Machine;
import tollgate.machine.state.RecordSource;
import tollgate.protocol.AssetProof;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Name;
import tollgate.protocol.OwnersProof;
import tollgate.protocol.RecordProof;
import tollgate.runtime.Query;
import tollgate.runtime.Reply;
import tollgate.runtime.Services;
import tollgate.runtime.asset.Issue;
import tollgate.state.store.RecordKind;
import tollgate.state.store.StoreView;

/** The contracts of a past height, read by the rules of that height from a view of the store. */
final class HeldHeight implements Contracts {
  private static final long PROGRAM_CACHE_BYTES = 1 << 20;

  private record ViewedRecords(StoreView view, RecordKind kind) implements RecordSource {
    @Override
    public byte @Nullable [] get(Hash key) {
      return view.get(kind, key);
    }

    @Override
    public Iterable<byte[]> all() {
      throw new UnsupportedOperationException("a held height takes no census");
    }
  }

  private final Checkpoint checkpoint;
  private final GatedRules rules;
  private final StoreView view;
  private @Nullable Lookups lookups;

  HeldHeight(Checkpoint checkpoint, GatedRules rules, StoreView view) {
    this.checkpoint = checkpoint;
    this.rules = rules;
    this.view = view;
  }

  @Override
  public Checkpoint checkpoint() {
    return checkpoint;
  }

  @Override
  public Optional<PublishedName> published(Name name) {
    return lookups().publishedName(name);
  }

  @Override
  public boolean isPublished(Name name) {
    return lookups().isPublished(name);
  }

  @Override
  public Optional<Contents> contents(Name name, Contents.Query query) {
    return lookups().machine().contents(name.publisher(), name.label(), query);
  }

  @Override
  public Reply read(Name name, Query query) {
    return lookups().read(checkpoint, name, query);
  }

  @Override
  public Optional<Issue> asset(Hash id) {
    return lookups().services().assets().issue(id);
  }

  @Override
  public AssetAccount account(Hash asset, Hash purse) {
    return lookups().services().assets().account(asset, purse);
  }

  @Override
  public List<AssetAccount> accounts(Hash purse, Hash afterAsset, int countMax) {
    return lookups().services().assets().accountsOf(purse, afterAsset, countMax);
  }

  @Override
  public AssetProof prove(AssetAccount account) {
    return view.prove(account);
  }

  @Override
  public OwnersProof proveOwners(Hash address) {
    return view.proveOwners(address);
  }

  @Override
  public RecordProof proveRecord(Hash key) {
    return view.proveRecord(key);
  }

  /** Lets go of the programs and records that reads have loaded. */
  void rest() {
    lookups = null;
  }

  void close() {
    view.close();
  }

  private Lookups lookups() {
    if (lookups == null) {
      RecordSource terms = new ViewedRecords(view, RecordKind.MACHINE);
      RecordSource services = new ViewedRecords(view, RecordKind.SERVICES);
      lookups =
          new Lookups(
              new Machine(
                  rules.edition(), rules.budget(), rules.tariff(), terms, PROGRAM_CACHE_BYTES),
              new Services(rules.edition(), rules.tariff(), services));
    }
    return lookups;
  }
}
