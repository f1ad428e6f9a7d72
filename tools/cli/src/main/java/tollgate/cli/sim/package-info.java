/** The command that runs the simulator over a range of seeds. */
package tollgate.cli.sim;
