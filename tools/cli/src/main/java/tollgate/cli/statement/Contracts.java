package tollgate.cli.statement;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.NonNull;
import tollgate.client.ApiException;
import tollgate.client.Client;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.protocol.CertifiedReceipt;
import tollgate.protocol.Name;
import tollgate.protocol.Receipt;

/**
 * What a receipt is booked to: the first name that its deployment published, or else all that it
 * imported. A receipt has one list of imports, then publications, then emitters, and only its
 * program says where each part ends.
 */
final class Contracts {
  private static final int PROGRAMS_MAX = 1 << 12;

  private record Counts(int imports, int publications) {
    List<Name> pick(List<Name> names) {
      // A receipt with events lists only once what was imported twice.
      int end = Math.clamp(names.size() - (long) publications, 0, imports);
      return publications > 0
          ? List.of(names.get(end))
          : names.stream().limit(end).distinct().toList();
    }
  }

  private final Client client;
  private final Recent<Hash, CompletableFuture<Counts>> programs = new Recent<>(PROGRAMS_MAX);

  Contracts(Client client) {
    this.client = client;
  }

  /** Absent if what would tell is pruned. A follow-up lists none of its deployment's names. */
  Optional<List<Name>> of(Receipt receipt) {
    if (receipt.status() != Receipt.Status.FOLLOW_UP) {
      return ofDeployment(receipt);
    }
    return unlessPruned(client.receipt(receipt.id(), 0))
        .map(CertifiedReceipt::receipt)
        .filter(it -> it.status() != Receipt.Status.FOLLOW_UP)
        .flatMap(this::ofDeployment);
  }

  private Optional<List<Name>> ofDeployment(Receipt receipt) {
    List<Name> names = receipt.effects().names();
    if (names.size() <= 1 || isOfSentMessage(receipt)) {
      return Optional.of(names.stream().limit(1).toList());
    }
    Hash program = receipt.program();
    return unlessPruned(programs.getOrAdd(program, () -> countsOf(program)))
        .map(it -> it.pick(names));
  }

  /** Its call paid for it, and it lists first where it went. No one submitted its program. */
  private static boolean isOfSentMessage(Receipt receipt) {
    return receipt.refusal() == null
        && !receipt.hasEarlier()
        && receipt.movements().debits().isEmpty();
  }

  private CompletableFuture<Counts> countsOf(Hash program) {
    return client
        .program(program)
        .thenApply(it -> it.program().header())
        .thenApply(it -> new Counts(it.imports().size(), it.publications().size()));
  }

  private static <T extends @NonNull Object> Optional<T> unlessPruned(CompletableFuture<T> answer) {
    try {
      return Optional.of(answer.join());
    } catch (CompletionException e) {
      if (ApiException.problemOf(e).needsArchive()) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
