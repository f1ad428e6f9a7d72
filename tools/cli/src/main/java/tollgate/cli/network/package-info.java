/** The commands of someone who founds or operates a network. */
package tollgate.cli.network;
