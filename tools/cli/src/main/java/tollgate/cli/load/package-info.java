/** The commands that send the freight workload, and audit its record. */
package tollgate.cli.load;
