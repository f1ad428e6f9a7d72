package tollgate.load.plan;

/** What a plan's programs are written as. The plan itself is the same for both. */
public enum Contracts {
  PLAIN,
  /** Services, with every call and payment an {@code atomic} block. */
  SERVICES
}
