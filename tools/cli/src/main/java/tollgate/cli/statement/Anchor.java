package tollgate.cli.statement;

import java.util.List;
import tollgate.codec.Hash;
import tollgate.protocol.CertifiedBalance;
import tollgate.protocol.Movements;
import tollgate.schema.AssetBalances;

/** A certified balance of one asset, with which a statement must agree. */
public record Anchor(Hash purse, Hash asset, long height, long balance) {
  public static Anchor of(CertifiedBalance tokens) {
    long height = tokens.certified().checkpoint().height();
    return new Anchor(tokens.proof().address(), Movements.TOKEN, height, tokens.proof().balance());
  }

  public static List<Anchor> of(AssetBalances page) {
    return page.accounts().stream()
        .map(it -> new Anchor(it.purse(), it.asset(), page.height(), it.balance()))
        .toList();
  }
}
