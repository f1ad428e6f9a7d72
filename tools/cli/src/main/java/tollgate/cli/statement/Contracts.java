package tollgate.cli.statement;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import org.jspecify.annotations.NonNull;
import tollgate.client.ApiException;
import tollgate.client.Client;
import tollgate.codec.Hash;
import tollgate.codec.Recent;
import tollgate.kernel.Header;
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

  /** What a program says of its receipts' names, and which labels it can publish first. */
  private record Shape(int imports, int publications, Predicate<String> isFirstLabel) {
    static Shape of(Header header) {
      if (header.publications().isEmpty()) {
        return new Shape(header.imports().size(), 0, _ -> false);
      }
      Header.Publication first = header.publications().getFirst();
      String label = first.label();
      boolean isWhole = first.suffixParameter() == Header.Publication.NO_SUFFIX;
      return new Shape(
          header.imports().size(),
          header.publications().size(),
          it -> isWhole ? it.equals(label) : it.startsWith(label));
    }

    List<Name> pick(List<Name> names) {
      // The imports may end sooner: before rules 7, a receipt with events lists each name once.
      int end = Math.clamp(names.size() - (long) publications, 0, imports);
      return publications > 0
          ? names.subList(0, end + 1).reversed().stream()
              .filter(it -> isFirstLabel.test(it.label()))
              .limit(1)
              .toList()
          : names.stream().limit(end).distinct().toList();
    }
  }

  private final Client client;
  private final Recent<Hash, CompletableFuture<Shape>> programs = new Recent<>(PROGRAMS_MAX);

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
    return unlessPruned(programs.getOrAdd(program, () -> shapeOf(program)))
        .map(it -> it.pick(names));
  }

  /** Its call paid for it, and it lists first where it went. No one submitted its program. */
  private static boolean isOfSentMessage(Receipt receipt) {
    return receipt.refusal() == null
        && !receipt.hasEarlier()
        && receipt.movements().debits().isEmpty();
  }

  private CompletableFuture<Shape> shapeOf(Hash program) {
    return client.program(program).thenApply(it -> Shape.of(it.program().header()));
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
