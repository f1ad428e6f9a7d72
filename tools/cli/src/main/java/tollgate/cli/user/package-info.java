/**
 * The commands of someone who uses a network. They reach it only through the Java client, so what
 * they print as certified has been verified against the network file.
 */
package tollgate.cli.user;
