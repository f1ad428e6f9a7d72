package tollgate.protocol;

import java.util.ArrayList;
import java.util.List;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.kernel.Data;
import tollgate.kernel.check.Instance;
import tollgate.kernel.check.VerifiedProgram;

/** An intent that fits its verified program, and so has a demand. It need not be signed. */
public final class Call {
  private final Hash id;
  private final Intent intent;
  private final Parties parties;
  private final Instance instance;

  private Call(Hash id, Intent intent, Parties parties, Instance instance) {
    this.id = id;
    this.intent = intent;
    this.parties = parties;
    this.instance = instance;
  }

  public static Verdict<Call> of(Intent intent, VerifiedProgram program) {
    return of(intent.id(), intent, Parties.of(intent), program);
  }

  static Verdict<Call> of(Hash id, Intent intent, Parties parties, VerifiedProgram program) {
    if (!program.hash().equals(intent.program())) {
      return new Invalid.ProgramMismatch(intent.program(), program.hash()).verdict();
    }
    int imports = program.program().header().imports().size();
    if (imports != intent.imports().size()) {
      return unfit("the program takes " + imports + " imports, but got " + intent.imports().size());
    }
    List<Data> arguments;
    try {
      arguments = intent.readArguments();
    } catch (MalformedException e) {
      return unfit("its arguments do not decode: " + e.getMessage());
    }
    return switch (program.instantiate(arguments, parties.purses(), intent.window().fromMs())) {
      case Instance instance -> new Verdict.Valid<>(new Call(id, intent, parties, instance));
      case tollgate.kernel.check.Refusal refusal -> unfit(refusal.message());
    };
  }

  public Hash id() {
    return id;
  }

  public Intent intent() {
    return intent;
  }

  public Parties parties() {
    return parties;
  }

  public Instance instance() {
    return instance;
  }

  public VerifiedProgram program() {
    return instance.program();
  }

  /** Whether it is a service or an {@code atomic} block, which runs at once and leaves no run. */
  public boolean isDirect() {
    return program().program().direct() != null;
  }

  /** The fuel that the proof reserves. */
  public long bound() {
    return instance.bound();
  }

  /** Fuel and draws together, each purse once, the payer first. */
  public List<Amount> demand() {
    List<Amount> demand = new ArrayList<>(2);
    for (Instance.Claim claim : instance.demand()) {
      demand.add(new Amount(claim.purse(), claim.amount()));
    }
    return demand;
  }

  /** The names that it imports, then those that it means to publish. */
  public List<Name> names() {
    List<Name> names = new ArrayList<>(1);
    intent.imports().forEach(wanted -> names.add(wanted.name()));
    instance.labels().forEach(label -> names.add(new Name(parties.caller(), label)));
    return names;
  }

  private static Verdict<Call> unfit(String detail) {
    return new Invalid.BadArguments(detail).verdict();
  }
}
