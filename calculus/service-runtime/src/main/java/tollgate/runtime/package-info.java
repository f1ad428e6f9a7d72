/**
 * Runs services and {@code atomic} blocks. They make no run, task or term, and share nothing with
 * the machine but purses and labels.
 *
 * <p>{@link tollgate.runtime.Services} is the way in. A {@link tollgate.runtime.ServiceCut} runs
 * each call, timer and slice of an ending as one {@code Transaction}, which accounts for every
 * token and undoes all on a fault. The {@code Evaluator} walks the terms.
 *
 * <p>Steps, room and ticks follow from values and types alone. So how records are laid out or
 * cached changes no receipt.
 */
package tollgate.runtime;
