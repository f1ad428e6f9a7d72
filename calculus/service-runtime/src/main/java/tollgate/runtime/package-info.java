/** Runs services: the evaluator, cells and tables. */
package tollgate.runtime;
