package tollgate.state;

import java.util.List;
import java.util.Optional;
import tollgate.codec.Hash;
import tollgate.kernel.service.AssetAccount;
import tollgate.machine.Contents;
import tollgate.protocol.AssetProof;
import tollgate.protocol.Checkpoint;
import tollgate.protocol.Name;
import tollgate.protocol.OwnersProof;
import tollgate.protocol.RecordProof;
import tollgate.runtime.Query;
import tollgate.runtime.Reply;
import tollgate.runtime.asset.Issue;

/** Contracts, services and their assets at one height: the ledger's present one, or a held one. */
public interface Contracts {
  Checkpoint checkpoint();

  Optional<PublishedName> published(Name name);

  /** Whether {@link #published} would find it. This loads no program. */
  boolean isPublished(Name name);

  /** A page of the state of the deployment that publishes a name. */
  Optional<Contents> contents(Name name, Contents.Query query);

  /** Runs a service's view, or reads its cell or rows, within one call's work. Nothing changes. */
  Reply read(Name name, Query query);

  /** An asset other than the token, by its id. */
  Optional<Issue> asset(Hash id);

  /** What a purse has of such an asset. */
  AssetAccount account(Hash asset, Hash purse);

  /** A page of a purse's accounts, in the order of their assets' ids. The first is after zeros. */
  List<AssetAccount> accounts(Hash purse, Hash afterAsset, int countMax);

  /** The way to where an account's record belongs. It proves the account only if that is true. */
  AssetProof prove(AssetAccount account);

  /** Who signs for an address. */
  OwnersProof proveOwners(Hash address);

  /** One of the services' records, or its absence. */
  RecordProof proveRecord(Hash key);
}
