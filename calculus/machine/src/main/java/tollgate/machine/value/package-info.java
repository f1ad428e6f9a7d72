/**
 * What a running program holds: data, names, processes and token stacks.
 *
 * <p>Values are immutable and share their parts. Each knows its logical weight and depth in
 * constant time, and {@link tollgate.machine.value.Value#withinLimits} keeps both under the
 * kernel's limits, so code that walks a value may recurse. Compare values with {@link
 * tollgate.machine.value.Order}, never with {@code equals}: equal values may differ in shape.
 */
package tollgate.machine.value;
