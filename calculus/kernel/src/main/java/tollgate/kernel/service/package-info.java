/**
 * The terms of services and {@code atomic} blocks: programs of version 3.
 *
 * <p><b>A call, through any number of services, is one activation.</b> Its code cannot wait or
 * recurse, so three constants, its {@link tollgate.kernel.service.Cost}, bound all that it does. It
 * either commits or <b>aborts</b>: then nothing is published, every write is undone, the draws go
 * back, and the steps taken stay burnt.
 *
 * <p><b>Stacks.</b> A stack has an asset, a count and, unless it is empty, one home. The only way
 * to get one out of a place is a primitive that leaves so much less there, so none is ever copied.
 * One that is dropped, overwritten or removed goes home.
 *
 * <p><b>Types.</b> The checker proves that every value has the {@link
 * tollgate.kernel.service.Type#hasShapeOf shape} that its use expects. The machine tests that it
 * <b>fits</b>, in range, length and asset, wherever a type is declared: an argument, a result, a
 * cell, a row and a {@code Fit}.
 *
 * <p>Read in this order: {@code Direct}, {@code Service}, {@code Routine}, {@code Type}, {@code
 * Term}, {@code Primitive} and {@code Prices}. The records promise nothing until they are checked.
 */
package tollgate.kernel.service;
