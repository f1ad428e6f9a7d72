/** The commands that time one part of a validator on one core. */
package tollgate.cli.bench;
