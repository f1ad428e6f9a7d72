package tollgate.syntax.service;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tollgate.syntax.Position;
import tollgate.syntax.service.Node.Block;
import tollgate.syntax.service.Node.Name;

/** A part of a file, or a member of its service. */
public sealed interface Declaration {
  /** Of the file, or of a method. */
  record Parameter(Name name, TypeName type) implements Declaration {}

  record Purse(Name name) implements Declaration {}

  /** {@code const name = value} */
  record Constant(Name name, @Nullable TypeName type, Node value) implements Declaration {}

  /** {@code type Name = type} */
  record Alias(Name name, TypeName type) implements Declaration {}

  /** {@code enum Name { Member, Member }} */
  record Enumeration(Name name, List<Name> members) implements Declaration {}

  /** {@code import service name = "label" ++ suffix from "file"}, or a plain name's. */
  record Import(Name name, Label label, @Nullable String file, boolean isService)
      implements Declaration {}

  /** With no end it says {@code ends never}, and then it may add {@code to heir}. */
  record Service(
      Position at,
      Label label,
      @Nullable End end,
      @Nullable Node heir,
      @Nullable Upgradable upgradable,
      List<Declaration> members)
      implements Declaration {}

  record Atomic(Position at, @Nullable Node speaker, Block body) implements Declaration {}

  record Cell(Name name, TypeName type, @Nullable Node first) implements Declaration {}

  /** {@code freezable asset name} */
  record Asset(Name name, boolean isFreezable) implements Declaration {}

  record Table(Name name, TypeName key, TypeName row) implements Declaration {}

  /** {@code on start} and {@code on end} are named by their second word. */
  record Method(
      Kind kind, Name name, List<Parameter> parameters, @Nullable TypeName result, Block body)
      implements Declaration {}

  /** How a method is declared. */
  enum Kind {
    PUBLIC,
    PRIVATE,
    VIEW,
    PRIVATE_VIEW,
    START,
    END
  }

  /** {@code "text" ++ suffix} */
  record Label(String text, @Nullable Name suffix) {}

  /** {@code upgradable<factor> by admin after notice} */
  record Upgradable(Position at, @Nullable TypeName factor, Node admin, Node notice) {}

  /** {@code ends by time to heir} */
  record End(Node time, Node heir) {}
}
