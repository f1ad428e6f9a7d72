/** What a validator counts and times. Only the loop reads or writes these. */
package tollgate.validator.metrics;
