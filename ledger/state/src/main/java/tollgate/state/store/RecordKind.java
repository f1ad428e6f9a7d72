package tollgate.state.store;

/** Whose a record is. Each kind has keys of its own. Constants may only be appended. */
public enum RecordKind {
  MACHINE,
  JUDGED_IDS,
  DELAYED,
  RUNNING,
  PROGRAM,
  PROGRAM_USE,
  SERVICES,
  SWITCH,
  QUEUED,
  QUEUED_PROGRAM,
  SPENT_ID
}
