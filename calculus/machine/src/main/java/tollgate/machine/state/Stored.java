package tollgate.machine.state;

import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tollgate.codec.Decoder;
import tollgate.codec.Hash;
import tollgate.kernel.Shape;
import tollgate.machine.value.Stack;

/**
 * A term in its table. One that was read is decoded when it is first used, and one that has not
 * changed is written by copying its bytes. So a call costs what it uses, and not what is beside it.
 */
final class Stored {
  private static final int CODE_TICKS_PER_BYTE = 32;

  /**
   * A term and its deposit as a range of bytes, which owes nothing to the page around it.
   *
   * @param references the shared records that it names by their place in this list
   */
  record Encoded(
      Supplier<byte[]> bytes, int offset, int length, List<Hash> references, long weight) {
    Decoder decoder() {
      return decoderAt(offset);
    }

    Decoder decoderAt(int position) {
      return new Decoder(bytes.get(), position, offset + length - position);
    }
  }

  private final boolean namesLoadOnUse;
  private @Nullable Term term;
  private @Nullable Stack deposit;
  private @Nullable Encoded encoded;

  /** What it was read by, until the term is decoded. */
  private @Nullable Pager pager;

  /** The runs of tokens in the encoded form, once it is decoded. */
  private List<Stack.Tokens> tokens = List.of();

  /** Worked out when it is first weighed. */
  private long termWeight = -1;

  // These hold between commits only.
  boolean isNew;
  boolean isIndexed = true;
  boolean isGone;

  Stored(Run run, Stack deposit) {
    this(run, deposit, false);
  }

  Stored(Term term, @Nullable Stack deposit, boolean namesLoadOnUse) {
    this.namesLoadOnUse = namesLoadOnUse;
    this.term = term;
    this.deposit = deposit;
  }

  Stored(Encoded encoded, Pager pager) {
    this.namesLoadOnUse = pager.namesLoadOnUse();
    this.encoded = encoded;
    this.pager = pager;
  }

  Term term() {
    decode();
    return Objects.requireNonNull(term);
  }

  /** Who sent it, if it is a message. Its values are not decoded for this. */
  Message.Sender sender() {
    return pager != null && encoded != null
        ? new Heading(encoded, pager.shared()::get).sender()
        : ((Message) term()).sender();
  }

  /** The shape of a port that it waits on. Neither its values nor its programs are decoded. */
  Shape shapeOn(Port.Id id) {
    Shape seen =
        pager != null && encoded != null
            ? new Heading(encoded, pager.shared()::get).shapeOn(id)
            : null;
    return seen != null ? seen : portOf(id).shape();
  }

  Port portOf(Port.Id id) {
    return term().ports().stream().filter(port -> port.id().equals(id)).findFirst().orElseThrow();
  }

  /** Null until the term is counted as kept. */
  @Nullable Stack deposit() {
    decode();
    return deposit;
  }

  Stack depositOrNone() {
    return Objects.requireNonNullElse(deposit(), Stack.EMPTY);
  }

  /** For one whose encoded form has been {@linkplain #discardEncoded discarded}. */
  void setDeposit(Stack other) {
    deposit = other;
  }

  /** What it weighs in its page. Others' programs count, so that a page loads few of them. */
  long weight() {
    if (encoded != null) {
      return encoded.weight();
    }
    if (termWeight < 0) {
      termWeight =
          Cost.bytesOf(term()) + ForeignCode.ticksOf(term(), namesLoadOnUse) / CODE_TICKS_PER_BYTE;
    }
    return termWeight + Cost.bytesOf(depositOrNone());
  }

  @Nullable Encoded encoded() {
    return encoded;
  }

  void setEncoded(Encoded form, List<Stack.Tokens> tokensInIt) {
    encoded = form;
    tokens = tokensInIt;
  }

  /** Returns the runs of tokens that were in it. */
  List<Stack.Tokens> discardEncoded() {
    decode();
    List<Stack.Tokens> were = tokens;
    encoded = null;
    tokens = List.of();
    return were;
  }

  private void decode() {
    if (pager != null && encoded != null) {
      pager.checkUnpacking();
      RecordReader reader = new RecordReader(encoded, pager.shared()::get, pager.workingSet());
      deposit = reader.deposit();
      term = reader.term();
      tokens = reader.tokens();
      // Loading its page has paid for about one node in each two values.
      pager.countUnpacking(Math.max(0, reader.ticks() - Cost.ofBytes(encoded.weight())));
      pager = null;
    }
  }
}
