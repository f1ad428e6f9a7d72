package tollgate.machine.state;

/**
 * How full the machine is, in {@linkplain tollgate.kernel.Tariff#UNIT_BYTES units}.
 *
 * @param unpaidUnits the part of what is kept that has no deposit behind it
 */
public record Usage(long keptUnits, long unpaidUnits) {}
